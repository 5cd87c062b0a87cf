# A peer whose disk hung never learnt of a revocation, dropped out of the fleet, and went on serving the revoked user

Class 3. Fixed.

**Seen.** After 20 small jobs and one `user revoke`, with no link cut, the peer saw one of three peers alive, and listed every job to the revoked user.

**Cause.** Revocations were verified on the same 16 threads as the disk's writes, which had all hung. Every later message waited for that revocation.

**Fix.** The store's queue takes at most 64 threads for jobs, and the pool has 16 more. A list now needs a quorum in any case.

**Test.** `a_peer_whose_writes_hang_still_hears_of_a_revocation` in `crates/cli/tests/end_to_end/machine.rs`. It was written after the fix.

**Cost.** None.
