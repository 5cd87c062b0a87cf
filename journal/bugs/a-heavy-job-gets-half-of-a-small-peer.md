# A job of high priority got only about half of a small peer

Class 5. Fixed.

**Seen.** In the simulator, a job at priority 8 beside twenty presolves at 0 has 93% of the weight. It had 12 to 40% of one thread, and half of two. Beside a single light job it also had half of two.

**Cause.** There were three.

1. No line could be more than a slice ahead, counted *after* dividing by its weight. So a light line's debt was forgiven at once.
2. Among jobs that were not new, weight only lengthened a turn, and whatever ended a turn early took that away.
3. A job [kept whole threads](a-heavy-job-keeps-one-thread.md), and had no part in the rest.

**Fix.** One rule decides every turn. A line owes the time that it has had, pays it off at the rate of its weight, and the line that would be clear first goes next (`schedule/pool/turns.rs`).
Each priority has its own lines (`lines.rs`). A job that keeps threads stands in line for one more, with the weight that it has left. The job above now has about 90% on one, two or four threads.

**Test.** In `crates/sim/src/tests/shares.rs`: `a_light_batch_shuts_no_heavy_job_out_of_a_small_peer`, `jobs_that_are_not_new_share_any_number_of_threads_by_weight`,
`a_light_batch_leaves_most_of_the_peer_to_a_heavy_job` and `a_heavy_job_has_its_share_from_the_middle_of_a_batch_of_smaller_files`.

**Cost.** Priority counts at most 64 to 1, so that all jobs get on, and 8 to 1 against a job that has only just come, which may be easy. So a stream of light jobs can take about half of a thread.
An easy job of 2.7 s, behind a batch and beside a job of priority 8, takes 14 s on two threads, where it took 6. With a few other light jobs beside that one, on real peers of 2 to 4 threads, a job of 3 s took about 30 s, where it took 3. That is its share by weight. Jobs of under a second still pass at once.
A thread that is shared by weight changes hands, which rebuilds a cursor: on real peers the job above had 70 to 80% of the nodes.

**Tried.** With priority counting in full after a job's first slice, that easy job took 65 s. With priority not counting at all against the latest job, it took 4 to 8 s, but a stream would have had seven eighths of the thread.
