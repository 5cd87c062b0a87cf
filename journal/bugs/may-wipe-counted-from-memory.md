# `may-wipe` counted deleted files, and those on hung disks

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** The files of 100 jobs were deleted under the running peers of two sites. `may-wipe` said yes for the third, and most were then on no disk. It also said yes when the only other copies were on disks that the fleet listed as hung.

**Cause.** A peer answered an inventory with what its boot or its last scrub had found. Any answer made a holder.

**Fix.** It [looks at its disk](../holding-now.md) first. What is amiss is read back and mended at once. A copy that is unchecked, or on a disk that hangs or fails, counts for the machines that go and not for those that stay.

**Cost.** Two to four calls of `stat` for each job and inventory. After a start, files count only once they are checked, so `status` names them until then.

**Test.** `an_inventory_looks_at_the_disks_and_has_them_mended` and `a_hung_disk_is_no_copy_for_what_stays_and_is_one_for_what_goes`, in `crates/sim/src/tests/copies.rs`. The one in `crates/peer/src/looker.rs`.
