# Throughput on a real graph, with no fault

Work had come back to only 63%, 84% and 89% after crashes, against the 90% of promise 5. **The crashes had nothing to do with it.** One cause was the solver's, and one is the measure's.

All runs searched hc9p at 0574dbd4, on six cores of a busy machine, with one thread a peer. The judge takes the median work of 10 s before a crash, and wants 90% of that in some 10 s from 30 to 60 s after it.
Here it is also asked what it would have said of a crash in each second of a run that had none.

| Run | Such moments | That would fail | The worst | Cores at work, at least |
|---|---|---|---|---|
| 6 peers, no fault, 240 s | 140 | 21, from 46 to 66 s | 59% | 5.7 |
| 30 peers, no fault, 200 s | 102 | None | 90% | 5.3 |
| 30 peers, with crashes at 85 and 89 s | 52 | 5, from 80 to 84 s | 87% | 5.3 |

So the workers were always busy. But the work that one did for a second of CPU ran from 45 to 2,360 million, about a median of 550 to 630. A fixed loop beside them varied twofold, in steps of 10 s.

## The fleet's part: trials in step

Of 30 workers, so many fell below 40% of the median for 5 s:

| From | 20 s | 40 s | 60 s | 80 s | 100 s | 120 s | 140 s | 160 s |
|---|---|---|---|---|---|---|---|---|
| No fault | 5 | 7 | 0 | 0 | 6 | 12 | 15 | 6 |
| With crashes | 4 | 4 | 0 | 1 | 6 | 16 | 5, to 150 s | |

The second dip comes at four times the age of the first, which is when a worker tries the other bounds. It is 30 to 60 s after the check's crashes only by chance. [That is mended](../bugs/trials-stall-the-whole-fleet.md).

## The measure's part: each bound has its own unit

On six peers, from 30 to 50 s, two workers counted 1,300 to 2,300 million a second, and then 600 again. That is what a change of the leading bound looks like: in a traced `solve` of the same file, the flow bound won a trial.
Those 20 s are just what `pace-graph` takes for its standard, which was then 1.7 times too high. Counting nodes would be no better, since they too took twice to three times the work in those seconds.

So on few peers a miss says little, unless the workers' CPU time has fallen too, or a run with no fault holds. No constant evens the units, since they differ from graph to graph. [A peer now measures the rates](../bugs/work-has-no-one-unit.md).

## The machine's part

On six peers, work for a second of CPU was a third higher from 120 s on than in the first 30 s, and the fixed loop was faster by as much or more. That alone is more than the promise's tenth.

## After the mend

Both runs with crashes held at 20129506, on the same seed, and so would a crash in any other second of them. That build had assertions and did half the work a second, so the 30 peers did not reach the age of the second dip.
The six passed that of the first, and none of them fell below 40%.
