# Repricing a route also priced the cable that was built there

Class 1. Fixed.

**Seen.** `--tariff a:b=9000` "cost 9000 more", where a to b was built and free.

**Cause.** Every edge between the two towns was repriced.

**Fix.** Existing cable is left alone. If there is nothing else, the change is refused.

**Test.** The chains of random changes in `crates/maps/tests/imports/chains.rs`, in which one route is built.

**Cost.** None.
