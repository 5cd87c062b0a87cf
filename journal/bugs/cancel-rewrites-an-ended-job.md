# A peer that was behind cancelled a job that had ended, refused to forget one, or imposed a second limit on a resumed one

Class 5. Fixed.

**Seen.** A cancel at a peer that had missed the end turned `time_limit` into `cancelled` for good, even if it got 503 (also `cancel-rewrites-ended-job`). `forget` of a job that had just been shown as optimal got a final 409
(`forget-says-still-running`). A second `resume`, at a peer that had missed the first, stopped the successor at its own limit (`second-resume-imposes-its-limit`).

**Cause.** Each was decided and done from the peer's own copy. The poll came afterwards, and only decided what the client was told.

**Fix.** Every change takes the same three steps (`changes.rs`). A quorum is canvassed for the job that it depends on, the host checks the credential again, and only then is the copy changed.
A cancel waits for an end that some keeper holds, a forget goes by it, and a resume waits for a successor that some keeper holds.

**Test.** `a_peer_that_is_behind_goes_by_what_the_quorum_holds` and `a_change_that_found_no_quorum_never_happens` in `crates/sim/src/tests/quorum.rs`. Both fail on the planted `ChangesUnasked`, which the simulator's check `changes` also finds in a few hundred seeds.

**Cost.** One more round trip for each change: a submission's first reply came after 180 ms where it took 120, over links of 30 ms. Without a quorum nothing can be changed, not even a priority.
A ticket whose founding has lost every disk no longer makes a job by itself, so the peer remembers it for `recover` (seeds 7100321, 7102003 and 7102365 showed that).
The later start also showed that two peers which got one ticket at once could both search its root, if both claims overtook the news of the job. Whoever hears the loser's claim now tells it.

**Tried.** A cancel that overlaps the job's own end may still win or lose. That is the order of two calls that overlap, and needs no referee.
