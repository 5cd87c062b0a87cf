# The program's own pages crowded a plan out of a small peer

Class 5. Fixed. Found by the outside test of the core.

**Seen.** An idle peer of 256 MiB, of a debug build, refused a plan of 150,000 towns that fits it. For a plan that can never fit it said "cannot spare now" every time, and never 413.
Two tests failed so in every run on one machine.

**Cause.** An idle peer is allowed 32 MiB, and the pages of the program that it had ever used took that much. So no child had all that there is for jobs.
Only far smaller peers [gave those pages back](../../crates/peer/src/program.rs).

**Fix.** A peer gives them back before it starts a child, if they could take over a sixteenth of its limit.
To count a child that met the kernel's limit as having been alone was tried first, and changed nothing.

**Test.** end to end, `requests`: `a_large_plan_is_written_within_the_memory` and `a_plan_that_cannot_fit_is_refused_and_stops_no_worker`. Both failed without it.

**Cost.** Such a peer maps its busy pages again after each request for work on a map. That was not timed.
