# A batch slowed down for good

Class 5. Fixed. Found by the outside test of overload.

**Seen.** After one refusal a batch moved to a far peer, and after one stalled upload or one death it sent two files at a time to its end: 5 jobs a second, where it had made over 20.

**Cause.** Whoever answered last was asked first from then on, and the flag for a slow line was never cleared.

**Fix.** Each peer has its own number of uploads, which a stall sets to two and each good upload raises by one (`uplink.rs`). A turn lasts until the reply: sockets take a small file at once, so a turn that ended with the body would limit nothing. While it submits, a client asks the earlier peers of its list for a ticket every 3 s, in the background, and returns to one that gives it (`favourite.rs`, and `look_back` in Python). `/healthz` would not do, since a peer that is cut off passes it, nor `/readyz`, which a busy peer fails.

**Cost.** An unused ticket every 3 s while the first peer is away. A client that only reads stays where it is.

**Test.** The tests of `uplink.rs` and `favourite.rs` in `api`, `a_client_returns_to_its_first_peer_once_that_is_back` end to end, and `test_python_returns_to_its_first_peer`.
