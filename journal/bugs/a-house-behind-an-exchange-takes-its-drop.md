# A protected plan dug again if a house's built drop touched an exchange

Class 1. Fixed. Found by an outside test of [the fix of built rings](a-built-ring-digs-at-its-exchange.md).

**Seen.** The exchange is about 0.5 m from that drop, and both go to one corner. Given back, sites were `exposed` and the plan dug.

**Cause.** The exchange got a new drop to the house's built one, which so lay on a cycle and gave way as a copy. Such a drop is closed if the map has a built ring. But this one was too short to be a line, and a ring through two exchanges was not seen as built.

**Fix.** A short drop to a built drop is a line. A built ring may pass an exchange's free drops to its own cable.

**Test.** `a_built_drop_that_touches_an_exchange_digs_nothing` in `maps`. [Other plans still dig](built-rings-still-dig.md).

**Cost.** None is known.
