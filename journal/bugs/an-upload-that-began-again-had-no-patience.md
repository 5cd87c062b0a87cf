# An upload that began again had no patience left

Class 5. Fixed. Found by the outside test of the fixes to clients.

**Seen.** After its peer restarted, an upload began again and flowed for 14 s. An outage of one second then ended `submit` with exit code 4.

**Cause.** A try counted as progress only if it began further on than any before, and that mark never fell.

**Fix.** The mark falls when the peer has lost its bytes, five times at most. A peer still drops a whole body if the line is cut just before its reply.

**Test.** `an_upload_that_began_again_makes_progress_but_not_for_ever` in `crates/api/src/resuming.rs`.

**Cost.** A peer that keeps restarting is tried for longer.
