# A machine for each job

**The problem.** A quarter ends with its slowest map, so each should have a whole machine from the moment that it arrives. [Placing](short-waits.md#placement) seemed to do that, but its tests had tiny files.
A scene with 40 files of 0.15 to 2.1 MB, one every 20 ms, on machines of eight threads, showed otherwise. Figures are simulated unless they say so.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| On 42 and on 60 machines, some had two jobs and others none | [A machine with a presolve looked idle](bugs/a-machine-with-a-presolve-looked-idle.md), and stole a second | One each |
| A few tasks did not reach the one idle machine of a site | The same: they were offered to planners | Offers go by the claims too |
| Two jobs on one machine ran eleven threads | One's tasks took the threads of the other's pool | Eight |
| A heuristic that an LP sends away, having no thread to spare, would run on its own machine. Found by reading | The planner's own threads always came first | Only once it waits, or after 0.1 s |
| A leaf could not place 60 jobs on 60 machines | It took the first eight of another site for all of it | It can |
| Keepers and gateways, which parse every file, got jobs like any other | | They come last |
| The first job of a batch, which is the largest, stayed on the peer that reads the rest | It was alone when it came | It moves when the second comes |

Reading runs ten steps of niceness above the solver, and on every core. A lone job still stays, since its file is parsed there already. The gains of the last two rows, and of the heuristic's, were not timed: that takes separate machines.

| Seconds until the last of the 40 has begun | 3 × 14, at a gateway | At the last peer | 3 × 20 | 3 × 37, at a gateway | At a leaf |
|---|---|---|---|---|---|
| Before | 2.9, doubled up | 4.8, doubled up | 1.9, doubled up | 2.1 | 1.4 |
| With the first six rows | 4.6 | 4.8 | 3.4 | 1.2 | 1.2 |
| With all, and gateways that [fetch their own site's jobs first](uploads.md) | 2.4 | 2.4 | 2.2 | 1.1 | 3.1 |
| **And a leaf abroad that tells its gateway itself** | 2.4 | 2.3 | 2.2 | 1.1 | 1.2 |

The last file comes at 0.8 s. A machine of its own was not free, while a job abroad waited for its file. The 3.1 was a leaf whose relay had dropped its claim, not knowing the job yet. The client now sends the largest files first, so the small ones go abroad.
When every taker told its gateway, and not only leaves, a gateway's death on 3 × 7 made 4.6 copies cross, where four draws without it made 3.0 to 3.5. That was not traced.

## When two jobs part

Mean seconds for 40 maps, and the worst of 12 seeds. Presolves scale perfectly here. In the first mix two maps take 30 s and all make drafts. In the second the longest take 15 s, and none does.

| A running presolve may move | Drafts, 20 machines | 9 | None, 20 machines | 9 |
|---|---|---|---|---|
| After 3 s, if it loses an eighth or has a quarter of the threads | 32.2 (33.7) | 34.5 (36.0) | 20.8 (28.0) | 22.8 (28.6) |
| The same after 1 s | 32.2 (33.7) | 33.7 (34.9) | 20.8 (28.0) | 22.5 (25.7) |
| ...or if it loses under 3 s | 31.7 (34.2) | 34.6 (38.1) | 17.6 (19.1) | 22.4 (25.7) |
| **...that only once there is a machine for each job** | 32.1 (35.6) | 33.7 (34.9) | 18.0 (20.1) | 22.5 (25.7) |
| ...or three for every two, by claims alone | 32.3 (33.6) | 33.6 (35.2) | 19.8 (24.6) | 22.1 (25.2) |

Moving first the one that loses least gained nothing. Going by claims alone, without the roster's word, changed the means by 0.5 s at most.
Two that have shared a machine for over 3 s with no draft still stay together: a real LP gains too little from four more threads to repay a fresh start.

**Two machines could move a job each to one idle machine at the same moment,** since neither asked first. One then moved again, and both lost a draft's worth.
With `GRIDWISE_TEST_DRAWS=6`, one of eight sets tried, `a_quarter_takes_little_longer_…` so took 47.2 s on three machines, and its limit is 47.
We first blamed the new rule, but holding it to a job's first 3 s changed nothing. A mover now goes on until it is taken, and a machine that has a presolve by then does not take it. The three seeds then took 43.6, 45.2 and 44.1 s.

## A small job among large ones

`bands-moderate` takes 0.3 s. Sent with five large maps to one real peer, it took 0.43 s on four cores, but 5.4 and 5.6 s on one.
It began at once. But for 1.7 s the core went to reading the other files, and the queue charges by the clock. So it fell into debt, and waited for the others' turns.

A log of the mixed load showed the same without any debt. Jobs of 7 KB stood for a second before their first turn, behind presolves that had saved up two.

Now a job in its first second takes every other turn of 0.2 s from any whose file is eight times its own. So a stream of them takes half at most. On one core `bands-moderate` then took 2.6 to 3.1 s.
Reading at the solver's niceness was not tried, since it would slow a quarter's upload.

## The mixed load

`scripts/bench mixed` with a limit of 30 s, on release builds. Nine peers, their links and all clients shared **four cores** of a busy machine. The solver and the uploads changed too between the two builds.

| Median and 99th percentile, s | Seed | A read | A small job acknowledged | Proved | Proved of 400 |
|---|---|---|---|---|---|
| 58f3f422 | 1 | 0.00, 0.18 | 0.22, 0.58 | 0.40, 1.61 | 381 |
| | 2 | 0.00, 0.27 | 0.26, 0.77 | 0.49, 2.03 | 375 |
| 8949ffc7 | 1 | 0.01, 0.52 | 0.32, 1.12 | 0.56, 1.80 | 373 |
| | 2 | 0.00, 0.24 | 0.26, 0.70 | 0.44, 1.48 | 380 |
| | 3 | 0.00, 0.40 | 0.26, 0.94 | 0.42, 1.68 | 385 |
| | 4 | 0.01, 0.28 | 0.28, 0.68 | 0.47, 1.28 | 376 |

The runs differ by more than the builds do, so **no gain is shown**, and reads and acknowledgements may have become slower. The protocol's threads took a quarter of the four cores.
Their profile is flat. Its largest part is looking jobs up in B-trees, as each event walks those that run.

## The tail of a search

`tessera-900-short` had a tail of 5.0 s. **Most of that was the simulator's.** Its workers skip through a quarter of a second at a time, and a thief waits only a tenth, so sites starved beside a full one.
With `every_node` the work ran out within a second and a half, and then nothing happened for as long again: each gateway was resting after its last large ledger.

| 900 peers, 12 s of work, `every_node`, one seed | Tail, s | Ledgers on all links, Mbit/s |
|---|---|---|
| As it was | 3.2 | 1.41 |
| Only a site's own news goes abroad, and the whole ledger every 10 s | 3.9 | 1.13 |
| ...and three times the idle thieves ask abroad | 4.0 | 1.27 |
| ...and more steal early once tasks are short. 4.5% of steals cross, for 3.1 | 2.2 | 1.12 |
| **The rest ends once a quarter of the holders are gone** | 2.2, and 2.3 on another seed | 1.62 |

News saves only a fifth, so [it still does not pay](gossip.md#bloated-completion-records). Those three were rough trials, and were not committed. What is left of the tail is the second in which the work runs out, and a roll call for the last orphan.

The whole scenario, with `every_node`, then had a tail of 2.2 s and 0.79 Mbit/s on its busiest link. Its ledger was 59 KB. Real peers had twice that traffic at 0.3, and have not been run since.
