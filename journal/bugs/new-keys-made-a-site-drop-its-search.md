# After new keys, peers that started late dropped their searches

Class 2. Fixed.

**Seen.** By the outside test of operators' tools. A machine was revoked, and all peers stored that. After `init --rekey` each logged that it had missed the revocation, and those that started 12 s late deleted their plans and ledgers.

**Cause.** The disk's lines had the old key's signatures and were dropped. The new file's copies of them then passed for news.

**Fix.** A statement that the disk has under any signature is no news. Nor is one that the disk remembers to have seen succeed.

**Test.** `new_keys_make_only_those_peers_late_that_had_missed_a_revocation`, in `peer/access/revocations/tests.rs`.

**Cost.** None.
