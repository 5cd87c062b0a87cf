# Replacing a fault test that was wrong

**Problem.** When a fault test fails, the easy cure is to change the test. Sometimes it really is wrong, and its author is then the worst
judge of whether the new one is as strict.

**Choice.** A failing test keeps its limits, timing, workload and seed. If it is wrong it is replaced, and a separate review, by someone
who did not write the change, asks two questions: was the old test wrong, and is the new one as strict?

## Replacements that were looser

Each looked right to its author.

| The change | What it would have passed | Now |
|---|---|---|
| The simulator excused a job's reads once its keepers had lost enough disks | Every later read, for ever | Only answers that were asked for before the loss may go back |
| Two damaged keepers, one with an old disk, were an excuse | Runs in which the others were in reach | The others must have been out of reach for 5 s, as the promise says |
| A job counted as destroyed if any two sites had ever lost a disk or a peer | Lost jobs whose holders were well | Each machine that stored it must have died or been damaged since. That is about 4% of jobs |
| After a torn disk or a death, repeats counted from the calm on | A fleet that threw its ledgers away | What a live peer has finished when the calm begins still counts |
| With a deadline by the ledger's nodes, the client cancelled any job past 3,000 nodes and ten times its expected size | A search that never converged. Seed 49281 itself passed that way | The cancel is gone, and a synthetic tree's ledger earns it no time |
| The client gave up past 100,000 nodes if `dual-ascent` was off (f810d47) | A tree that blew up under another bound, with no report counting it | All node bounds must be off (9760f3b), and reports count `jobs_given_up` |
| A miss of `throughput` was excused if the workers were busy (63c858c) | A fleet at half its speed | [Nodes are weighed](weighing-nodes.md) |

The first three tightenings found no new bug in 33,000 seeds, and the next two none in 245,000.

**One tightening went too far.** With no cancel at all, seed 761595443 could neither fail nor end. Its job has 42 vertices and no bound, the fleet
held the optimum after 6 s, and the deadline grew with the ledger. `solve` alone is not done with it after a million nodes. The largest tree
that did end in those seeds had 34,361, hence the 100,000.

## Every replacement

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Only a planted optimum counts as known, and each scenario gains a planted tree at half the pace | Yes. A tree with `improvements` reaches 1,000,000 only by luck | Yes, and stricter: a lost optimum now shows. The work in seconds, the faults and the timeouts are the same. The other tree is still held to its node count and to the best cost that anyone saw |
| `stop` waits for `/healthz` before SIGTERM | Yes. No program can catch a signal before it runs | Yes. The handler is in place before the first answer, and a clean exit is still demanded. The short time before that is now a stated limit |
| Half of the side jobs skip presolve | Weak, not wrong: presolve left nothing to search | Stricter. A quarter still run with everything on, and a quarter without heuristics |
| A paced tree replaces hc7p in the power-cut run | Yes. The traces show workers 98 to 100% busy from 10 to 100 s, while the rate swung between 200 and 755 with the share of them on hc7p | For throughput, yes: same seed, and 138 fault events in both. It no longer branches on a real graph, so keep the first run's record for that: its other checks all held |
| `four-wiped` switches the flow bound off | Yes. The search had become too short to be hit | Yes. `expect running` proves that the kills come in mid-search |
| The simulator's four corrected checks, its client's cancels, and the 35 s before recovery counts | Yes | Yes. No deadline moved, and the last is stricter. `forgotten` may go back to the final answer, as the promises say |
| After lost disks or deaths, repeats count from the calm on | Yes. Work that no disk or peer remembers must be done again | **No**, see above |
| After `forgotten`, a peer may still show the final answer | Yes. A deletion is promised to arrive, but not everywhere at once | Yes. No unfinished status may follow it, and `forgotten` still needs a client's request |
| The disk queue is bounded at 8 for each key, not 200 for each peer | Yes. The queue may grow with the jobs, and the fuzzer forges jobs | Stricter. A seeded run has at most 13 keys, so at most 104 operations |
| In a tree with `improvements`, the last leaf to be visited holds the optimum | Yes. The floor was reached only by luck | Yes. Any early end is a wrong cost, and `coverage` still finds a finished leaf that nobody visited |
| The client cancels with every other call (seed 133492) | Yes. It left the fleet 2 s for an answer that may take 30 | Yes. The deadline is the same, and only an unacknowledged job that is due to be cancelled is retried less |
| The deadline counts the ledger's nodes (seed 49281) | Yes. One thread needs 36 nodes, and the fleet's order of search 9,857, of 9,866 expanded | **No**, see above |
| "A job is listed that nobody submitted" is no longer part of the host's contract | Yes. The fuzzer's forged jobs are such jobs | Yes. A seeded run fails on any promise, and the fuzzer's inputs are the same |
| The command-line check waits past `queued` before it kills | Yes. A first solution may be acknowledged while presolve still runs | Yes. It demands `running` with a cost, within the same 40 s |
| It waits for each peer's answer before SIGTERM | Yes. It signalled peers that had only just been started | Stricter. Each peer must now serve the optimum too, and the handler is in place before its first answer |
| A rescue is blamed on a boot, not an address, in the lab and the simulator | Yes. A peer's second life counted against its first death | Stricter: no cut-off is left. The simulator still ignores a rescue that names nobody |
| A find is no discovery if a live peer held one as good | Yes. Long-beaten trees counted | Yes, once mended. At first it also skipped a tree that only the dead had beaten |
| `lab record` marks its jobs' names, and gives its last reads 30 s | Yes. A second recording tripped `one_job` | Yes, and the deadline is shorter |
| One simulator seed in 25 has large sites, not one in 150 | Weak, not wrong | Yes. No check changed |
| The simulator's presolve hears of an abort only at its start | Yes. A seed did not replay | No check changed, but an abort halfway is now left to real peers |
| The 900-peer batch has `decoys` in place of `improvements` | Yes. It had no fixed optimum | Stricter on the answer. Its solutions come earlier, so its bound spread is not comparable. So it was lighter, and gave way to [a planted optimum](planted-optimum.md) |
| `throughput` [weighs a graph's nodes by a control](weighing-nodes.md) | Yes. A run with no fault, on a steady 13 cores, fell from 889 to 603 nodes a CPU second. A crash of nobody, logged at 16 times in turn, failed it at 10 | Only after [two more tightenings](weighing-nodes.md#is-it-as-strict) |
| A graph's scenario has the machine to itself | No, but a run and its control need the same cores | Yes. The clients' load, the faults, the seeds and the deadlines are the same |
| The 900-peer batch has a planted optimum and `lures` | Yes. In all six jobs that raised the alarm, the better solution came from a second visit to a leaf | Stricter on the answer, with more solutions expected in every tenth of a search. A job's last solution falls in its last tenth less often: 10% against 18% |
| The simulator counts a job as given up only once its cancel is sent | It is a count, not a check | Yes |
| A stall is excused while every open job first reached a live disk under 45 s ago (482b709) | Yes. In seed 356786318 a job was sent again at 40.07 s and proved in presolve. The rule of the time allowed no answer before 70.17 s, and the limit ran out at 69.14 | Yes, for every job that a live disk held when the calm began. A peer that took a late job, and put off writing it for under a minute, would gain that time |
