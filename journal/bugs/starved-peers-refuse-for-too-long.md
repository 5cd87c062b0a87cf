# Peers that are starved of CPU refuse for too long

Class 5. Cannot be fixed.

**Seen.** After a blackout of 30 peers on one core, where a client at each peer submits until it is served, the last one can wait over 15 s. With assertions on, and on a busy machine, it waited 6 to 21 s, and over 15 in 4 of 15 blackouts.
In the simulator, peers that stand still for up to 2.6 s, most of the time, take 22 to 29 s to move a dead keeper's weight. A second loss within that time can cost the quorum.

**Cause.** Three causes made this far worse, and are mended: [a grace that began again](a-stall-began-the-grace-again.md), [the threads of a hung disk](a-hung-disk-took-every-thread.md), and [retries that made more jobs](retries-without-a-ticket-fed-the-load.md).

What is left is the work itself. Each of 29 jobs must be stored and answered for by a quorum, which takes a thirtieth of a core some 8 s. A change of keepers takes [12 s of grace](majority-returns-into-a-loss.md) and then three round trips to a quorum.
No limit in seconds can hold however seldom that quorum runs, and no timeout may stand in for it (rule 9). Faster code would only move the point at which it breaks.

**Fix.** None. Give each peer a core. Its searches run at a lower priority, so they do not starve it.

**Test.** `the_weight_moves_though_every_peer_keeps_standing_still` in `sim/src/tests/starved.rs` demands that the change does come.

**Tried.** A link that holds back the copies of a message until the first is acknowledged. The last client still waited over 15 s in 4 of 32 blackouts.
