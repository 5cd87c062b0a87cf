# One reader kept every other client from a peer, even after being revoked

Class 4. Fixed.

**Seen.** With 800 long polls and 30 connections a second, none of an admin's 40 requests was served. A revoked reader could do the same with connections that had once been refused with 403 (`revoked-reader-keeps-everyone-out`).

**Cause.** With all places held by clients, a newcomer was the only stranger, and the next connection pushed it out before its token arrived. A connection stayed a client's for good.

**Fix.** Whoever holds most gives way, and strangers keep a quarter of the places (`http/places.rs`). Whose a connection is, is judged at that moment, so a revoked or expired token counts for nothing.

**Test.** `end_to_end/shares.rs`: `a_user_who_holds_every_connection_does_not_keep_a_newcomer_out`, and the test in `places.rs`.

**Cost.** Under a flood of strangers, clients keep three quarters of the places and not all.

**Tried.** A fixed quarter for each user would refuse a fleet whose planners all use `shared`, with most places empty.
