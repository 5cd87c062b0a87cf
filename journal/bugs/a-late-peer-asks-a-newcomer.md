# A peer that was only down during a revocation dropped its proofs, if it happened to ask a new machine

Class 2. Fixed.

**Seen.** Two peers had shown a job as `optimal` without a quorum, and went down. A third machine was revoked, and replaced. The two came back, met the replacement first, and then showed the job as `running`.

**Cause.** A [late peer](revoked-machine-submits-through-one-peer.md) keeps what it stored before the revocation, and asks whichever peer spoke last how long ago that was.
One that had joined since, was wiped or had been late itself did not know, and then every record counted as written since.

**Fix.** Such a peer asks the live members, for up to 3 s, while it canvasses the keepers (`peer/late.rs`).

**Test.** `a_late_peer_keeps_its_old_proof_though_only_one_peer_saw_the_revocation_succeed`, in `crates/cli/tests/end_to_end/late.rs`.

**Cost.** One more question between hosts, which a peer of 0.2 does not answer. If no peer that saw the revocation is left, the late one still keeps only what a quorum holds.
