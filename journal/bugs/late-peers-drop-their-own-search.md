# Peers that missed a machine's revocation together dropped a search that was all their own

Class 5. Fixed.

**Seen.** A site was cut off, and searched on, while a machine was revoked. When it learnt of that, it dropped the ledgers that it had written since, and the proofs that no quorum held. It had never heard that machine.

**Cause.** That was the price of [keeping the thief's word out](revoked-machine-submits-through-one-peer.md). A finished node cannot be verified but by searching it, since a thief can forge its receipt, and a merged ledger does not say who finished what.
A peer that never met the thief may have had its word through another, so only one that had heard nobody kept all.

**Fix.** Each process notes when it last took a message or a question from each machine (`peer/network/hearsay.rs`). A late peer stops listening to other late ones, and asks those that it has heard since the revocation succeeded for their notes,
then those that they have heard, and so on (`peer/http/witnesses.rs`). If all answer, have run all the while, and have heard no revoked machine since, nothing of the thief's can have reached it. It then carries on, with no restart, and so can still testify for the rest.
In any other case it drops what it did before. [A witness that is gone](a-late-peer-lacks-a-witness.md) is such a case.

**Test.** In `end_to_end/late.rs`: `a_peer_that_has_run_on_alone_keeps_its_search` and `so_do_two_that_have_heard_only_each_other`. In `a_peer_whose_witness_has_heard_the_thief_drops_its_word` a false proof comes at second hand.

**Cost.** One more question between hosts, which a peer of 0.2 does not answer. Each late peer asks up to all the others that were cut off with it. One whose witness is silent starts again 4 s later than it did.

**Tried.** On paper: to start again in any case, as a lone peer did. The first to do so forgets whom it has heard, and all the others must then drop theirs.
