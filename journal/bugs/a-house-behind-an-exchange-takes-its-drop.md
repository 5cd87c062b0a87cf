# A protected plan digs again if a house's built drop touches an exchange

Class 1. Open. Found by an outside test of the fixes.

**Seen.** The exchange is about 0.5 m from that drop, and both go to one corner. Given back, sites are `exposed` and the plan digs. It met about one small random map in 100, once for 7,944 on a plan of 22,615. Before [the fix of built rings](a-built-ring-digs-at-its-exchange.md) those dug only a link, for 15 to 23.

**Cause.** In the smallest case the exchange gets a new drop to the house's built one. That closes a cycle, so the built drop gives way as a copy of the exchange's own. The larger cases were not traced, nor were eight more plans of that test which dig or turn `exposed`. Four of those cost nothing before.

**Fix.** None has been built. An exchange that stands on its own cable could get no drop to a neighbour's.

**Test.** `a_built_drop_that_touches_an_exchange_digs_nothing` in `maps` is expected to fail.

**Cost.** None.
