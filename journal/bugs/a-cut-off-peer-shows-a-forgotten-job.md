# A peer that is cut off still shows a job that the rest has forgotten

Class 5. Open.

**Seen.** c1 had shown a job as `optimal`, and was cut off. The others forgot the job. Twenty seconds later c1 still gave its answer and its file.

**Cause.** A final answer never changes, so a peer that has once heard a quorum for it shows it without asking again. And `forget` waits only for a quorum, since it must work while peers are away.

**Fix.** In part. A site that is cut off alone [now refuses every user](revoked-shared-token-reads-at-a-cut-off-peer.md) after 7 s, so that case holds.
The job is still shown in those 7 s, under `--stale-revocations`, and by peers of two sites that are cut off together. What is shown is the true answer, and the job goes when the cut heals.

**Test.** `two_sites_without_a_quorum_show_no_job_that_the_rest_has_forgotten` in the simulator is expected to fail.

**Cost.** None.

**Tried.** On paper. Such peers see the same bytes whether the rest has forgotten the job or has died. So the only cure is to ask a quorum for every read of a final answer, and a fleet that has lost its quorum would then
refuse its whole history. `without_quorum` would have to show the job even so.
