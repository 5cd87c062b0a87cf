# The revoked shared token still reads at a peer that missed the revocation and is cut off

Class 3. Open.

**Seen.** In the check of the promises, `revocations` with seed 522992089, the revoked user `shared` asked such a peer to forget a job that was forgotten already. It got 200, with the job's name and owner. It can also read final answers and files there with `without_quorum`. It can change nothing.

**Cause.** `has_news` in `http/news.rs` excuses `shared`, so that a lone survivor still serves the one credential of a simple fleet (P10). And a change that is moot asks no quorum.

**Fix.** A repeated `forget` now waits for a quorum. The reads are not mended: such a peer cannot tell a revoked token from a good one, so refusing them costs a lone site its `awaiting_second_site`. That trade has not been tried.

**Test.** `a_peer_that_missed_the_revocation_of_the_shared_token_tells_it_nothing`, in `crates/cli/tests/end_to_end/keys.rs`. Its read is expected to fail.

**Cost.** A repeated `forget` takes a round trip.
