# A machine that was cloned from another's whole disk shared its identity

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** One of the two was never ready, and `gridwise peers` listed only one. Lists were still served.

**Cause.** A snapshot passes for the original, and no peer took a new identity when it met its twin.

**Fix.** One that hears of a living twin marks its disk as a copy, and starts again (`peer/twins.rs`). The one that is a keeper stays, and otherwise the greater address.

**Test.** `a_snapshot_that_runs_beside_its_original_is_a_machine_of_its_own` and `a_disk_that_has_only_moved_keeps_its_identity` in the end-to-end `copied_disks.rs`.

**Cost.** One restart, some seconds after they meet. It may be the original's.
