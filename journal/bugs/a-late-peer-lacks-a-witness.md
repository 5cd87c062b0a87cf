# Peers that missed a machine's revocation drop their search if one of them has died or restarted since

Class 5. Cannot be fixed.

**Seen.** Only in tests. A site is cut off while a machine is revoked, and one of its peers then dies or restarts before the cut heals. Those that have heard it, even at second hand, drop the ledgers that they have written since the revocation,
and the proofs that no quorum holds. They are searched again. Nothing is lost that a quorum has acknowledged.

**Cause.** Only that peer knew [whom it had heard](late-peers-drop-their-own-search.md). Take two runs, in one of which it had a forged ledger from the thief. In the other it searched those nodes itself. It sends the same messages in both,
so once it is gone no other peer can tell them apart, and to keep the ledger in one is a false proof in the other.

**Fix.** None for a peer that is dead or wiped. One that has restarted could testify from its disk, if it synced a note before it took any machine's word. But a disk may be an old one (rule 7), and a lost note would let the thief in.

**Test.** `so_does_one_whose_witness_is_dead`, in `end_to_end/late.rs`, is the run with the thief.

**Cost.** None.
