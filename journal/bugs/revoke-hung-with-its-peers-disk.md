# `revoke` hung if the disk of the peer that it asked did

Class 4. Fixed. Found by the outside test of the operator's tools.

**Seen.** With one `--peer` it had said nothing after 55 s. With five it took 48 s.

**Cause.** A round waited for its own peer's write with no limit.

**Fix.** That disk gets 5 s, as any other does, and then counts as missing.

**Cost.** None.

**Test.** `a_peer_whose_writes_hang_still_sees_a_revocation_through` in the end-to-end `machine.rs`.
