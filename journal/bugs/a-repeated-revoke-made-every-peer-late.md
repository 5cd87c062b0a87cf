# A repeated `machine revoke` made every peer late, and so excused the one that was

Class 3. Fixed. Found by the outside test of the operator's tools.

**Seen.** `machine revoke` was killed after it had recorded its second step, while a peer was down. When it was repeated, the peers that had been up all along logged that they had missed a revocation.
The absent one came back just then, and logged that it kept all. Without the kill it keeps only what a quorum holds, which is what keeps a thief's word out. No forged word was tried.

**Cause.** The repeat sent the step that nobody had together with a new one. Two lines at once are how a peer sees that it is late. If all are late they excuse each other, and for 7 s whoever joins them.
Nor has any of them then seen when the revocation succeeded, so a peer that comes back later cannot tell what it wrote before.

**Fix.** A repeat first sends the last step again, with the line before it (`cli/keys.rs`). A peer that was in time thus gets one new line, as if the request had been slow, and one that was not still gets two.

**Test.** `a_revocation_that_broke_off_and_is_repeated_makes_only_the_absent_peer_late` in the end-to-end `late.rs`.

**Cost.** One more request when a machine is revoked again, and so about 20 s more before it fails for want of a quorum. A first revocation is as it was.
