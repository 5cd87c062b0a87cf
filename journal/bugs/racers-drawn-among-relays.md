# A long presolve could get few racers, or none, by its job's hash

Class 5. Fixed.

**Seen.** In the simulator, beside a search that had the whole fleet, two presolves had six workers between them where each should have about ten. It showed on 2 of 40 sets of draws.

**Cause.** The hash picks nine neighbouring ranks of a site. In a site of 40 the first eight are gateways and relays, which leave no search for a race.

**Fix.** The nine are picked among the leaves (`racer` in `schedule/pool/presolves.rs`). A site of up to 16 has no backbone, and is as before.

**Test.** `a_long_presolve_gets_racers_from_a_search_that_has_the_whole_fleet` in `sim/src/tests/starting.rs`, which failed with `GRIDWISE_TEST_DRAWS=31` and 39, and now holds on 60 sets.

**Cost.** An idle gateway or relay of a large site races nothing. Beside peers of 0.2, which pick other ranks, a presolve may have more racers than nine.
