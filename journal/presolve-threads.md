# Presolve on several threads

**Problem.** For a plain map or a fibre network presolve is the whole solve, and one piece holds nearly all the edges
until the end. Running pieces side by side, and each pass's tests in fixed shares, gave little.

Six of the largest `fibre` files, as a geometric mean shifted by 1 s. The runs were back to back, on 32 cores with a
load of about 45, so a quiet machine should do better. More than four threads were not timed.

| | One thread | Four threads | Gain | CPU on four |
|---|---|---|---|---|
| Before | 1.67 s | 1.42 s | 1.2 | 2.92 s |
| Now | 1.74 s | 0.84 s | 2.1 | 2.15 s |

## What helped

- **Cache lines.** The threads' states lay side by side in one array, and each wrote to its own all the time. Giving
  each its own lines took the CPU time of I029 on four threads from 4.3 to 3.4 s.
- **The first tree** is sought beside the reductions: see [first-tree.md](first-tree.md).
- **The LP's cuts.** Finding them is about 70% of the LP. A sink's cuts depend only on which sinks come before it, and
  not on their flows, so the threads share the sinks and find the same rows as one thread would.
- **Less serial work.** The network is renumbered in place, and its largest block stays where it is at a split. The
  distance rows are first touched by the threads that fill them.
- **A stretch for each thread** in a sweep. A verdict helps the tests near it, so testing many neighbours at once
  removes less. The table has the edges left of I029 after its first pass at depth 3, which starts from about 48,000.

| How a sweep is shared | Edges left | CPU for the file |
|---|---|---|
| One thread | 20,485 | 2.0 s |
| Batches of 512 neighbours, handed out 16 at a time (39c834d) | 26,355 | 3.0 to 3.4 s |
| The same with batches of 128 | 21,364 | 3.2 s, and slower by the clock |
| Batches drawn from 512 distant places | 21,684 | 3.7 s: the caches stay cold |
| **A stretch for each thread, and all stop when the first has done 128** | 21,600 to 23,900 | 2.7 to 3.4 s |

On G301 the last took 1.9 s of CPU against 2.2 to 2.6 s for the batches. Its price is that two runs with several
threads may reduce differently, which design rule 3 allows above the root.

## What did not

- One root of dual ascent for each thread, rather than two: 1.0 s against 0.97 s.
- Leaving out the short-link test, which is serial: 0.91 s against 0.84 s.

## What stays serial

By a profile, about a quarter of the work: spanning trees, the Voronoi diagram, applying verdicts and dual ascent.
That caps the gain near four. The LP has [a page of its own](root-threads.md).

**A wrong turn.** Keeping the largest block in place made the checker reject true proofs. In a certificate a bound on a
piece also caps the pieces that were detached from it earlier. So under proof every block is still copied.

## Large and awkward graphs

Single runs on a loaded machine. The G files with new random terminals, from 100 to 4,500, take 0.7 to 1.6 s on one
thread, and a 300 by 300 grid with 9,000 terminals takes 3 s. Grids with few terminals are the slow case.

| Graph | One thread, before | Four threads, now |
|---|---|---|
| 200 by 200, costs 1 to 3, 500 terminals | 13 s | 2.4 s |
| 300 by 300, costs 1 to 100, 200 terminals | Over 20 s | 9.6 s |
| 100 by 100, equal costs, 100 terminals | Over 20 s | 6.4 s |
| PACE track2-191 | 11 s | 4.3 s |
| 707 by 707, 50,000 terminals | 0.002% short after 30 s | 0.002% short after 25 s |

The machine was far busier for the first column, so the two are no measure of the gain.

A stop is noticed between passes and inside local search. On a million edges about a second then goes to making and
opening the plan, with no one hot spot.
