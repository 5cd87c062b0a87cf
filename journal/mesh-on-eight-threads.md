# A mesh on eight threads

**Problem.** `drops-demanding` [ends a quarter](where-the-time-goes.md) on machines of eight cores. Its settings had been chosen on one to four threads.

**Outcome.** **It hardly moved.** Twelve fresh seeds, twice each, took 8.9 s as a geometric mean, against 9.5 at 80ce878d. But the worst was open at 20 s, where it had taken 14.7 at most.
That build also split a mesh's places in their first pass. We blame that, and took it out again. **What is left was not timed.**
On one thread six seeds took 29 to 43 s for 30 to 58, and two of `wayleaves` 48 and 54 s for 61.

## Where the time goes

Eight fresh seeds took 8.2 to 11.9 s on eight threads of an idle EPYC, four at a time, and 43 to 63 s of processor time.

| Seconds | |
|---|---|
| Before the LP | 1.3 to 1.8 |
| The first round | 1.2 to 1.9 |
| Three to five more, each | 0.7 to 1.7 |
| The endgame | 0.6 to 3.1 |

On four threads half of the processor time is in the runs: 29% sweeps, 17% mending and growths, and 6% filling the sweeps. No other part has over 6%.
A sweep takes 6 ms for 3 million entries, where [its loads and stores](mesh-clock.md#where-the-time-goes) alone would take about half of that. So no faster kernel gives more than a seventh.

## What changed

Effects are from 98 solves with 19 settings drawn at random. Their standard error is 6%, so **none of these is sure by itself.** Each was kept for the trace that showed its cause.

| Change | Why | Effect |
|---|---|---|
| Passes over the rows are shared: reduced costs, the exact bound and the ledger. The best tree is read once | They were serial, on half a million rows, several times in each pass of the endgame | 8% for the sharing |
| The support is always searched one step wider too | One seed kept a tree that was 289 too dear for six rounds, and that step found it in 0.06 s | 5% |
| The endgame begins after a round that leaves three quarters of the gap | The same seed swept on for 5 s of 15 | 1% |
| **A plain mesh has its root in the core** | The ascents that chose one were serial | 4 s of `wayleaves` on one thread, by its profile |

## What lost

| Tried | What happened |
|---|---|
| **Duals that leave slack.** Each cut had to hold only up to a small value on each of its tight arcs. We had guessed that degenerate duals kept 110,000 idle edges alive at a gap of a third of an edge | As many stayed alive, at three strengths. They seem to be real near ties |
| Rounds of 10 and 8 runs, for 8 and 6 | 39% slower |
| Counting all the runs that go ahead | 12% slower |
| The endgame from 0.8 of an arc's cost, or from 2 | 13% slower. On one thread level for one seed, and a fifth to two fifths slower for two |
| Shorter steps for the duals of a place | The first round no longer threw the gap from 150 to 880, but the last bit took twelve rounds |
| A root in the core for `drops`, though it is a group | 35 s for 32 |
| Skipping a tile that another thread holds | 5% quicker, which is noise. With few tiles one thread would use up the others' sweeps |
| Splitting places in their first pass (f2358118) | 9% quicker in those solves, but see above |
| With that: rounds of 7 and 5 runs. More mending, fewer flows and smaller tiles | Means of 9.3 s each, and worst runs of 16 and 19 |
| With that: more mending, and the endgame from 0.15 of an arc's cost | A mean of 9.1 s, and a worst of 13.9. It was not tried on one thread, and is the one to come back to |

## What is left

A quarter in 10 s needs this map in about 7. The profile is flat, and each run passes over the whole mesh while the gap lies in a few places. We know of no single change that would give that.
