# A machine that is cloned from another's whole disk shares its identity

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** One of the two was never ready, and `gridwise peers` listed only one. Lists were still served.

**Cause.** A snapshot passes for the original, and no peer takes a new identity when it meets its twin.

**Why it stays.** No fix was built. Wiping the clone ends it.

**Test.** `a_snapshot_that_runs_beside_its_original_is_a_machine_of_its_own` in the end-to-end `copied_disks.rs`, as an expected failure.
