# One reader made a peer refuse others' requests, and stop keeping its list of machines

Class 4. Fixed.

**Seen.** A reader asked for an unknown job 2,500 times a second and hung up, and a third of an admin's reads were refused.
After such a burst the peer never saved its list of machines again (`one-overload-stops-the-list-of-machines`).

**Cause.** All shared 4,096 places, and a request keeps its place for 3 s after its client has gone. The peer's own questions stood in that queue, and two loops took a refusal for the end of the peer.

**Fix.** A credential may hold only as many places as are still free (`peer/src/callers.rs`), so the queue never fills. The two loops no longer end.

**Test.** `end_to_end/shares.rs`: `abandoned_reads_take_only_their_own_users_places`, and the test in `callers.rs`.

**Cost.** One credential can have 2,048 requests waiting, not 4,096. It has at most 768 connections.
