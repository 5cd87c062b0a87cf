# One retry with the ticket of a fleet that was gone stopped every list

Class 2. Fixed.

**Seen.** A fleet was wiped and founded again with the same keys. A client retried a submission with a ticket from before. From then on every peer refused the list, and so names, `status` and `export --all`, until `recover`. All passed `/readyz`. If the retry came first, the new fleet gave no ticket either.

**Cause.** A fleet's first tickets carry its first epoch, in case a blackout leaves it on no disk. A peer installed that epoch on the client's word and spread it, and a list needs a quorum of every founding.

**Fix.** A peer only pings such a ticket's keepers, which tell the epoch if they know it. It takes the ticket's word once it sees a quorum of their disks alive (`Keepers::want`). The stale retry itself is refused, as before.

**Test.** `a_retry_with_the_ticket_of_a_fleet_that_is_gone_stops_nothing_else` in `sim/src/tests/quorum.rs`.

**Cost.** A round trip, where a ticket is the first that a peer hears of its fleet.
