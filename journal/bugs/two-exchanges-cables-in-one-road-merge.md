# With capacities, two exchanges' built cables in one road become one

Class 1. Open. Found by an outside test of the fixes.

**Seen.** A second quarter digs for its exchange in a road that has another's cable. With both plans given back, the map is `infeasible`, or digs again. Where the first customers are not listed, it cost nothing before [they kept their cable](an-exchange-takes-an-unlisted-customers-cable.md).

**Cause.** The two cables are joined, and a vertex can have only one exchange.

**Fix.** None has been built.

**Test.** `the_cables_of_two_exchanges_in_one_road_stay_two` in `maps` is expected to fail.

**Cost.** None.
