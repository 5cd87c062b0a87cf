# A table within a case lifted the bound, or stopped the checker

Class 1. Fixed.

**Seen.** By reading, before any release had the rule. On a triangle whose optimum is 1, the checker passed a bound of 9. A record of 100 bytes made it panic.

**Cause.** A table's sinks must be required. That was checked where a `Bound` is made, and not where a table is charged. `Cases` then became a second way to that charge. A record holds no potentials for a side's table, so a certificate could only cause the panic. The false bound needed a solver in the same process that put a table there, and ours never did.

**Fix.** A side that has a table is refused (`proof/src/search/dual.rs`). Checking its sinks would be sound too, but would pass under `verify` what no certificate can hold.

**Test.** `a_case_with_a_table_is_refused`, the blind duals in `proof/src/search/tests.rs`, and `a_case_with_a_table_for_no_vertex` in `proof/tests/bombs.rs`. The rule's first test left a side's layers and table empty. See [blind-duals](../blind-duals.md).

**Cost.** None.
