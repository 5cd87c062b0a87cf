# A job that had stopped at its gap was shown with a tree far outside it

Class 5. Fixed.

**Seen.** In `hung-gateway`, with seed 915005071, a job with a gap of 5% stopped at a cost of 53 and a bound of 51. Another peer answered `time_limit` with the starting tree, which cost 64 (P12). A moment later it showed 53.
A client that waits for the end would have kept the 64.

**Cause.** By the code, a peer that has yet to parse the file takes a verdict's end and bound at once, and its tree only once it can verify it. It could store and pass on that half, and a quorum acknowledge it.

**Fix.** A stop at a limit is taken only with a tree that is as good as its own, as a proof is (`base/verdict.rs`).

**Test.** `a_stop_at_a_limit_is_taken_only_with_its_tree_and_a_cancellation_at_once`, in that file. The race was seen once, and not played again.

**Cost.** A gateway or a keeper that has not parsed the file learns of such a stop only once it has.
