# Each retry without a ticket gave a fleet that was too busy one more job

Class 5. Fixed.

**Seen.** After a blackout of 30 peers on one core, a client at each peer submitted until it was served. The last one waited over 15 s in a third of the runs, and up to 49 s.
That is the scene of [`a-remembered-seed-is-not-dialled`](a-remembered-seed-is-not-dialled.md), which so failed now and then.

**Cause.** The keepers had changed after 2 or 3 s. Then 29 jobs, each at 30 peers, took the core for some 8 s, and a request is refused after 3. Its job existed by then, and the retry made another. One run had 115.
Clients that brought a ticket were served within 15 s in 12 of 12 blackouts.

**Fix.** A peer keeps the ticket that it took for a submission which then failed with 503, or whose client hung up. The same user's same submission gets it, if it comes within 10 s (`peer/http/unanswered.rs`). If its job has been cancelled or forgotten meanwhile, the retry makes a new one. Those runs now make 29 jobs.
They still [can take over 15 s](starved-peers-refuse-for-too-long.md) on a busy machine.

**Test.** `retries_without_a_ticket_give_a_slow_fleet_no_more_jobs` and the test after it, in `end_to_end/machine.rs`.

**Cost.** The time limit of such a job counts from the first attempt, as it does for a retry with a ticket.
