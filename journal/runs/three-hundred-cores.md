# 304 real cores

Real, at 7d28beb with the one change of 997af8a, one run a job. 304 one-thread peers ran on 38 virtual machines of 8 cores, in three sites 60 ms and 50 Mbit/s apart. One peer was killed
every 10 s, and every other one came back 10 s later. Four clients recorded ([docs/internals/lab.md](../../crates/lab/README.md#separate-machines)), and no promise broke.
The jobs were 6,000-town maps with hard districts of 700 to 820 towns, and were verified. Two met their time limit, so their figures lack the tail.

| | `entangled` | `tiers` | `lease` | Target |
|---|---|---|---|---|
| Seconds, from the submission | 31.9, proved | 70, stopped | 345, stopped | |
| Deaths | 2 | 6 | 35 | |
| Nodes in the ledger, millions | 38.1 | 48.3 | 543 | |
| Seconds from the first node until 90% were busy | 0.62 | 0.58 | 0.45 | 1 |
| `busy_fraction` | 0.938 | 0.963 | 0.996 | |
| The search threads' processor time, over the live cores' time | 0.896 | 0.932 | 0.961 | |
| Nodes for each live core-second | 3,977 | 2,278 | 5,421 | |
| One core's rate on the same machines: the mean, and the range | 6,239 (4,502 to 8,219) | 2,052 (1,515 to 3,375) | 5,859 (4,081 to 9,452) | |
| **Efficiency**, as the ratio of those two | **0.64** | 1.11 | **0.93** | 0.85 at 30 s, and 0.95 at 5 minutes |
| The slowest recovery, s | 5.5 | 6.2 | 6.7 | |
| Steals across sites | 6% | 11% | 15% | |

## Both efficiencies miss, by an uncertain margin

One core would take hours to days on these jobs. So its rate is that of the last 12 s of a 20 s solve, eight at a time on every machine. But a node's cost
depends on where it is in the tree: one such solve did 4,500 nodes a second and then 9,500, and `tiers` came out above 1.

For `entangled` that was checked on another machine. 32 threads proved it in 9,587 processor seconds and 37.8 million nodes, which is 91% of the rate that short
solves gave there. **So the short job's efficiency is about 0.69.** The fleet's search threads did 22% fewer nodes in a processor second than that predicts, and we did not find why.
Each worker tries other bounds and heuristics early in its life, but the 32 threads were no slower in their first 11 s than later. The machines' own speed may have drifted.

What does not depend on that rate:

- **Almost nothing is repeated.** On `entangled` the workers counted 0.02% more nodes than the proof has.
- **The short job loses a tenth of the cores' time.** About 1.2 s goes to the submission, presolve and the start, and 0.8 s to the tail.
- **3 to 4% never reaches the search threads**, even when all are busy. The peers' other threads and the network's tunnels share their cores.

## Late bounds

`wasted_fraction` was 0 on all three, **but that shows nothing**: each had its best tree in its first second. The one tree that was found after a plan took 262 ms to spread, while
the plan itself was still spreading. On 24 real cores i640-345 wasted 0 and 0.11%, with five better trees each time. Simulated, `scenarios/short-jobs.toml` wasted 0.01 to 0.05% in six runs with
4 to 21 better solutions. The target is 0.5%.

The gauge counts a node only if its parent's bound would have closed it. A better tree also tightens reductions, and that loss is not seen.
