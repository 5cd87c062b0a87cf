# On a real graph, throughput counted as under 90% while every worker was busy

Class 5. Fixed.

**Seen.** In `pace-graph-large` work came back to 89.8% at ca878045 with seed 693798060, and to 84% at a2d687eb with seed 915005071 (P14). The workers had as much CPU time after the crashes as before, and in the second run expanded more nodes.

**Cause.** The measure was at fault. While the standard was taken, two of 30 workers were led by another bound, which counted three times as much work for a second of CPU. [Runs with no fault](../runs/pace-without-faults.md) failed the same way.
That bound's nodes were 30 to 60 times as dear. But it had won a trial, by finishing the same subtree with half of the work or less. Whether it was the better one for the minute that it led was not measured.

**Fix.** A worker says which bound counted its work. Its peer measures what each counts for a second of CPU, and gives all of a part's work in the unit of the first (`peer/units.rs`).
That one's work stays as it was counted. No budget, trial or turn uses the converted figure, so the solver and the simulator are as repeatable as before.

These are five records, judged again with that conversion. The last row has all work after the first crash cut to 70%.

| | 30 peers | | | 6 peers | |
|---|---|---|---|---|---|
| As recorded | 84% | 90% | 122% | 91% | 134% |
| Converted | 92% | 99% | 105% | 106% | 120% |
| Converted, with a planted slowdown | 64% | 69% | 75% | 74% | 84% |

What is left of the spread is the speed of the machine, which [no measure of work can take out](../weighing-nodes.md#the-cause).

**Test.** Those of `peer/units.rs`, and `a_verified_search_says_which_bound_has_counted_its_work` in `steiner/src/branch/cursor/tests.rs`.

**Cost.** A slowdown of a worker that is led by a later bound is partly taken for that bound's rate, and wholly if it comes with the change. Idleness and a lack of cores show under any bound.

**Tried.** A constant for each bound. On seven graphs the flow bound counted 1.0 to 1.7 times as much a second as the stars, and here three times.
CPU time as the unit gave 100 to 102% in all five records, but would pass a fleet that had really become slower.
