# The record of an upload that broke off stays for good

Class 4. Open. Found by reading the code.

**Seen.** A submission's file reaches no disk, and is never sent again. The job is in no list, but its small record stays on the peers' disks and in their memory. No limit on jobs counts it.

**Cause.** A job's name spreads ahead of its file, and a retry may bring the file at any time.

**Fix.** None yet. A peer that dropped the record would hear of it again from the others, and a deletion would make the retry fail.

**Test.** `an_upload_that_broke_off_leaves_no_record_for_good` in `crates/sim/src/tests/copies.rs`, which is expected to fail.
