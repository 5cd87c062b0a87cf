# Peers that missed a machine's revocation together drop a search that was all their own

Class 5. Open.

**Seen.** A site is cut off, and searches on, while a machine is revoked. When it learns of that, it drops the ledgers that it has written since, and the proofs that no quorum holds. They are searched again. It may never have heard that machine.

**Cause.** That is the price of [keeping the thief's word out](revoked-machine-submits-through-one-peer.md). A finished node cannot be verified but by searching it, since a thief can forge its receipt, and a merged ledger does not say who finished what.

**Fix.** A peer that has heard *nobody* since before the revocation succeeded now keeps everything (`peer/late.rs`). Until then only one that had been down did.

For two or more there is none. A peer that never met the thief may have had its word through another. So it would need the testimony of every peer that it has heard since, and of all that those have heard, through restarts too.
Any of them may be dead or wiped by then, and a mistake is a false proof. Dropping costs only time, and nothing that a quorum has acknowledged.

**Test.** `a_peer_that_has_run_on_alone_keeps_its_search` in `end_to_end/late.rs`, and beside it `so_do_two_that_have_heard_only_each_other`, which is expected to fail.

**Cost.** None.

**Tried.** That testimony was built (96dcb8da), and the second test passed. Each process noted whom it had heard, and a late peer asked all of those, and theirs in turn. It was taken out again. Its first reviewer found by reading that a
witness which did not yet know of a fleet's first revocation would swear to having heard nobody, while it talked to the thief. That is a false proof. One line would have closed that hole. But any other in those 200 lines would be a false proof too,
and all that they saved was search.

Nor could it be whole. Take two runs, in one of which a peer had a forged ledger from the thief, and in the other searched those nodes itself. It sends the same messages in both. Once it is dead or wiped, no other peer can tell them apart.
