# A bridge over a bend was joined to it

Class 1. Fixed. Found by the outside test of the fixes to plans, before any release had it.

**Seen.** A straight bridge shares a position with the bend of a road below. The plan changed level there, and cost 761, for 3,021.

**Cause.** Any two arms on one side of a road were taken for [a fork](forked-bridges-pass-over-their-junction.md).

**Fix.** Arms that are over 120° apart are one way that runs on, wherever it is cut (`join/flyovers.rs`).

**Test.** `a_bridge_that_runs_on_over_a_bend_is_not_joined_to_it` in `crates/maps/tests/imports/streets.rs`.

**Cost.** A wider fork stays apart, as in 0.4, and is reported.
