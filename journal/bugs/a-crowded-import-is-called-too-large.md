# An import that fitted the peer was refused for good

Class 4. Fixed.

**Seen.** `many_imports_and_uploads_at_once_share_the_budget` failed in one of four runs on three cores. One of six equal imports got 413, "more than this peer has", though the peer serves it alone.
By hand, 2 of 120 did.

**Cause.** The kernel holds a child to what was left of the whole `--memory` when it began. A child that met that limit was said to have had those bytes, and they were compared with what the peer has for jobs,
which is measured from three quarters of `--memory`. So a child that began while others held up to a quarter of the budget passed for one that had the peer to itself.

**Fix.** The last quarter is taken off first (`child/outside.rs`). The request gets 503, and a later try is served.

**Test.** The one above, and `a_child_that_began_beside_others_has_not_had_all_that_there_is_for_jobs` in `memory.rs`, which fails if the quarter is left on.

**Cost.** A request that is too large for good may get 503, and not 413, while the peer is busy.

**Tried.** First the watch was suspected, and a test crowded the import out with an unfinished upload. It passed on the old code, since the watch counts rightly.
Another stopped one import near its peak and sent a second. It showed the 413, but only in one run of six, since the window is about 1 MiB wide. It was not kept.
