# A refused upload that is not a large job is never swept

Class 4. Open. Found by the outside test of [the fix for large ones](a-refused-uploads-pieces-filled-the-disks.md).

**Seen.** No second site had room for a file of 17 MiB, which got 503. Nine minutes later it was on its peer's disk and on no list, and no peer was ready. Small jobs were still taken.

**Cause.** Such a file crosses into another site's memory, and its own peer votes for it from then on. So it is not one that no vote can rest on.

**Fix.** None has been built: a keeper that dropped it would take a vote back. Making room ends it, and so does `forget`, by the id in `GET /v1/jobs?without_quorum=true`.

**Test.** `a_refused_file_that_is_not_large_is_swept_too` in the simulator is an expected failure.
