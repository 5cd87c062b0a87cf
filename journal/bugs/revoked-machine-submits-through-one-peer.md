# A revoked machine can put the fleet to work on a job of its own, through a peer that has missed the revocation

Class 3. Open.

**Seen.** A wiped peer heard only the thief, founded a fleet with it, and took its endless job. After the heal all peers searched that job, and nobody could read it.

**Cause.** A peer takes a job, a tree, a proof or a priority from any machine that it does not know to be revoked, and passes it on.

**Fix.** That scene is mended: [no fleet is founded](rival-founding-strands-a-job.md) with a peer that waits for its `--join`, and a peer of this release [submits nothing without a quorum](cancel-rewrites-an-ended-job.md).
But a thief with a ticket from before, and a build that skips that step, still gets a job to any peer that is cut off with it. The job is then a job like any other, which an admin can read, cancel and forget.

**Test.** `a_revoked_machine_submits_nothing_through_a_peer_that_is_cut_off_with_it` in `crates/sim/src/tests/quorum.rs`, which is expected to fail.

**Cost.** None so far.

**Tried.** Only on paper. To screen new jobs as [orders](revoked-machine-deletes-a-job.md) are would stop an empty peer from carrying on the last survivor's search, which has no quorum to ask.
To drop them afterwards is the wipe that [lost acknowledged ends](revoking-a-machine-undoes-acknowledged-ends.md). What might do: the keepers sign their answers to a submission's canvass, and the job carries those. Release 0.2 signs nothing, so that takes two releases.
