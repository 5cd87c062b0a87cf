# A busy planner lost its job to its deputy

Class 5. Fixed.

**Seen.** On 111 machines a deputy took over from a live planner, which then yielded. The rehearsal in hand was repeated.

**Cause.** There were three.

1. After each output the planner asked, for each helper with room and each slow task, whether that task was worth that helper's link. Each answer summed over the tasks on that link.
   At the end of a batch of short tasks hundreds are slow. The protocol's thread, which also sends the deputy its appointment, then dealt with 65 outputs in two seconds.
2. Of two planners the one that has worked longer keeps the job. But tasks counted as work, and the deputy had run them on seven threads.
3. A deputy that was outbid raised its bid by its work a second time.

**Fix.** [The planner keeps those sums, asks once for a site, and rests between its sweeps](../feeding-a-fleet.md#a-planners-own-thread). Only time as a planner or a deputy counts in a contest, and only once.

**A wrong guess.** We had blamed the new tree that was offered just then.

**Test.** sim: `a_planner_that_was_only_late_takes_its_job_back_from_a_deputy_that_has_run_many_tasks`, and `a_planner_of_hundreds_of_threads_does_not_walk_their_tasks_after_each_output`. The simulator gives that thread no cost, so the second counts the sweeps.
