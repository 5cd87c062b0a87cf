# A revoked machine gave the fleet a job or a false proof, through a peer that had missed the revocation

Class 1. Fixed.

**Seen.** A peer that was wiped, down or cut off heard only the thief. It took an endless job, and after the heal all peers searched that. With a record that the thief had forged, every peer
showed a running job as `optimal`. A priority, a resumption and a ledger went the same way. So did a deletion, once the thief had run `recover` at its own peer, since the keepers that screen [orders](revoked-machine-deletes-a-job.md) were then its own.

**Cause.** A peer takes all that from any machine that it does not know to be revoked. It must: a lone site shares its ledgers, and an empty peer carries on the last survivor's search. When it learnt better, it passed everything on all the same.

**Fix.** A peer now knows when it has learnt too late, and needs no guess for that. `revoke` signs [a second and a third line](a-token-follows-an-unseen-revocation.md) only once a quorum has stored the first. A peer that gets them together,
from another peer, from the operator or in a new file, is *late*, and notes that with its revocations. It inverts the fingerprint on its messages, so that only other late peers hear it.
It asks one that was in time what a quorum holds of every job, and how long ago the revocation succeeded. Then it starts again (`peer/late.rs`, `protocol/vouched.rs`). Of the records that it has written since then, it drops
ledgers, priorities, every end and bound that the quorum lacks, and every job that it lacks. Each peer reads only its own clock, and if no live peer has seen the revocation succeed, every record counts as written since.
Files and verified trees stay. It need not know whom it has heard, so a word that came through other peers goes too.

[The wipe of an earlier build](revoking-a-machine-undoes-acknowledged-ends.md) lost acknowledged ends. This loses none that a quorum has acknowledged, since one keeper of every quorum has it. Where no quorum answers without the late peers, they keep all.
That and [one more case](a-thief-passes-for-an-operator.md) are left.

**Test.** `end_to_end/late.rs`, on real peers. `crates/sim/src/tests/late.rs` has the job, the priority, the resumption, the proof and the deletion.

**Cost.** A peer with jobs that was away while a machine was revoked starts again once, which takes about 2 s. One that went on running, and has heard any other since, then [loses its ledgers](late-peers-drop-their-own-search.md), and any proof that no quorum holds, even one that it has shown `without_quorum`.
The fleet has the ledgers from before the cut, unless the job fits only such peers, and proves it again. A fleet that needs a late peer for its quorum waits 6 s longer for it, unless half of the keepers have run throughout.

**Tried.** The first version asked a whole quorum, and gave a peer whose verdicts were struck a new identity. The check's `revocations` then lost the quorum in four runs of five: one keeper of six was revoked,
two came back as old copies, and the other three were only half. Half meets every quorum, and so can vouch. And the peer now counts as a copy, which still makes up a quorum.
It also dropped old records. So two peers that were only down lost the only ledgers of a large job, and a proof that they had shown. Hence the age.

On paper: to screen new jobs as orders are would stop an empty peer from carrying on the last survivor's search. To hold them apart until a quorum is heard does nothing for ledgers, which a lone site must merge.
And any test of whether the peer hears a quorum can be passed by a thief that chooses its keepers.
