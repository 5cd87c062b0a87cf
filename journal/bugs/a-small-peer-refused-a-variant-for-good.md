# A small peer refused a job's variant or plan for good, though a larger one would serve it

Class 5. Fixed. Found by the outside test of the core.

**Seen.** In a fleet with peers of 96 MiB and of 2 GiB, the small one answered a `what-if` of Aachen with 413, and a large one answered it. No client tries another peer after a 413, and any peer should do for any request.

**Cause.** Work in a child process was judged by this peer's memory alone. An upload is judged by the largest peer's.

**Fix.** A variant, plan, curve or comparison that outgrows a peer gets 503, and the advice to ask a larger one, while one is alive that has over a sixteenth more memory.
An import keeps its 413, as its limit says: each try would send all of its inputs again.

**Test.** end to end, `requests`: `a_plan_that_only_a_larger_peer_can_write_is_not_refused_for_good`.

**Cost.** A client that knows only the small peer tries it until its patience ends. The small peer does not pass the request on, so a page that it serves still lacks that plan.
