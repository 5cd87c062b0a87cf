# On a real graph, throughput can count as under 90% while every worker is busy

Class 5. Open.

**Seen.** In `pace-graph-large`, at ca878045 with seed 693798060, work came back to 89.8% (P14). The 30 peers kept 6.5 cores at work, before the crashes and after.

**Cause.** From 35 to 85 s one worker, which never crashed, counted three times as much work for a second of CPU as the others. That is when the standard is taken. Without that worker the figure is 94%.
This is what a change of the leading bound looks like, since [each bound has its own unit](../runs/pace-without-faults.md#the-measures-part-each-bound-has-its-own-unit). Runs with no fault fail the same way.

**Fix.** None.

**Test.** `every_bound_counts_about_as_much_work_in_a_second` in `steiner/src/branch/cursor/tests.rs`, which is expected to fail.

**Tried.** [One unit for all bounds](trials-stall-the-whole-fleet.md). No constant would do.
