# A peer that is cut off still shows a job that the rest has forgotten

Class 5. Cannot be fixed.

**Seen.** c1 had shown a job as `optimal`, and was cut off. The others forgot the job. Twenty seconds later c1 still gave its answer and its file.

**Cause.** A final answer never changes, so a peer that has once heard a quorum for it shows it without asking again. And `forget` waits only for a quorum, since it must work while peers are away.

**Fix.** In part. A site that is cut off alone [now refuses every user](revoked-shared-token-reads-at-a-cut-off-peer.md) after 7 s, so that case holds.
The job is still shown in those 7 s, under `--stale-revocations`, and by peers of two sites that are cut off together. What is shown is the true answer, and the job goes when the cut heals.

**Test.** `two_sites_without_a_quorum_show_no_job_that_the_rest_has_forgotten` in the simulator is expected to fail.

**Cost.** None.

**Why no more can be done.** Three things have been promised since 0.2, and they cannot all hold.

1. `forget` works while some peers are away, as any change does for a well majority.
2. Without a quorum, answers that are known to be final are still shown.
3. No peer shows a job once `forget` has returned. (The promises have always excepted a peer that has yet to hear of it.)

Cut two peers off. Either the rest then forgets the job, by 1, or the rest dies. The two peers see the same bytes in both cases, for as long as the cut lasts. 2 demands the answer in the second case, and 3 a refusal in the first.
A lease only chooses the moment at which 2 is broken. So 3 keeps its exception: the answer shown is true and the best there will ever be, while without 2 a fleet that has lost its quorum hides its whole history.

**Tried.** A poll for every read of a final answer, which is one line in `answers/tombstones.rs`. The test above then passes. But the two tests of 2 fail: `a_final_answer_is_shown_once_every_keepers_place_has_been_heard_though_the_quorum_is_lost`
and `a_peer_that_was_down_shows_no_job_that_was_forgotten_meanwhile`. Each such read also crosses a slow link. And `without_quorum` must show the job even so, to anyone who asks, so nothing would be kept secret.
