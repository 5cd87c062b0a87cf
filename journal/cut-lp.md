# The cut LP: gradient steps, not a simplex method

**Problem.** Reductions leave `fibre` with kernels of 1,000 to 5,000 edges and hundreds of terminals. Dual ascent
misses their optima by a little in many places, so branching never ends. The directed-cut LP is nearly always tight on
them. How to solve it quickly, with nothing to install?

**Decision.** A restarted first-order method of our own (`lp/`), which starts from dual ascent's cuts and never solves
the LP to the end. Every 60 or so iterations it recomputes the bound in integers, rules out arcs and adds cuts.

All times are real, on one thread of a loaded machine.

## Three solvers

We expected the simplex method to win: costs run to nine digits, and a proof needs the last one. So it was built first,
with sparse LU factors, Forrest-Tomlin updates, steepest edge, and dual ascent's cuts as a ready-made basis.
Both are in d8526aa. On unreduced files, with the same search for cuts:

| File | Edges | Dual simplex | Gradient steps, first version |
|---|---|---|---|
| track1-167 | 781 | 1.9 s, 11,000 pivots | 0.27 s, 2,000 iterations |
| track1-193 | 1,207 | 2.2 s | 0.34 s |
| track2-099 (LP solved) | 1,853 | 0.46 s | about 0.4 s |
| track2-173 | 1,938 | 0.2 to 0.3 s | 0.39 s |

The guess was wrong for two reasons. The inverse of a basis of nested cuts is dense, so a pivot costs more than a whole
gradient step. And a vertex of the LP gives poor cuts, while the gradient method sits in the middle of the optimal
face. Accuracy was no trouble: once the cuts are in, the error falls by a constant factor each round.

**HiGHS** 1.16 got a head start: it was handed the rows that we had found after five or more rounds, with the dear arcs
already fixed, and solved that one LP from cold. Our time is the whole job: all rounds, cuts, heuristics and branching.

| Kernel of | Rows | HiGHS simplex | Interior point | Its PDLP | Ours, all in |
|---|---|---|---|---|---|
| track2-139 | 3,702 | 0.12 s | 0.32 s | 0.23 s | 0.20 s, proved |
| track2-153 | 1,787 | 0.59 s | 0.37 s | 2.5 s | 0.92 s, proved |
| I077 | 15,279 | 1.5 s | 3.3 s | 1.5 s | 1.1 s, proved |
| track2-161 | 7,097 | 5.0 s | 4.1 s | over 14 s | 1.0 s, half the edges ruled out |

It would need ten or more such rounds, though warm ones are cheaper. We did not build that loop.

## Finding cuts is the larger half

The values are spread thin, which is the worst case for augmenting paths: they took five times as long as the steps.
Moving flow in waves (`lp/separate.rs`) halved that.

The figure below is the mean work, in millions, over 31 kernels.

| Change | Effect | Kept |
|---|---|---|
| A little extra capacity on every arc, so that cuts are short | Rounds on track2-099, with the simplex method: 89 to 20 | Yes, and it shrinks as the cuts come in |
| Serving sinks from the root down, not at random | 158 to 140, against shuffling a fifth of them | Yes |
| Rows that keep an edge from feeding itself | 237 to 185 | Yes |
| Smaller steps for idle arcs, shorter runs, more capacity at first | 197 to 140 | Yes |
| A cap on the work for each sink | None | No |
| Taking a cut before its flow has drained | None | No |
| Steps scaled by the costs near a row | 197 to 192 or 220 | No |
| Longer runs while the bound lags | 654 to 681 or 813, on 13 whole files | No |
| Merging the ascent's nearly equal cuts | 210 to 225 or more | No |

Random tests found one slow case. With costs of two very different sizes, the dual steps were sized for the small ones and
a 69-vertex graph stayed unproved. Steps now grow with the gap, and it takes 0.6 s.

## Large graphs

On grids of 30,000 edges and more, the root was nearly the whole run. A trace of `rt05` showed why. Each sink's flow
came from far away, in up to 60 waves over most of the graph. And dual ascent's nested cuts made 2.3 million nonzeros, so a
round could afford only 60 steps. Figures are counted work, of which 10^9 is a second or so.

| Change | Effect | Kept |
|---|---|---|
| The flow stays for the next sink, and sinks go depth first | A round's cuts, in millions: `rt05` 500 to 150, `G103` 800 to 100, `fnl4461fst` 200 to 45 | Yes |
| With that, finding nested cuts by widening the last one's arcs | They stay wide and hide later sinks' cuts. `fnl4461fst` was further off after 30 rounds than before after 8 | No: the sink's side is merged into the sink |
| Looking for cuts inside each cut too | About 10% less work for the same value | Yes |
| Waves in the order of the widest arcs | 7 times less work on `fnl4461fst`, 4 times more on `rt05` | No |
| Waves by lengths that grow as arcs narrow | Within 20% of breadth first, once the flow stays | No |
| Creep only on arcs of little reduced cost | `lin37` had 96,600 after 3.6 × 10^9, against 96,000. Level on `rt05` | Yes |
| Cuts at the mean of recent values | A tenth better on grids, worse on `fnl4461fst` | No |
| Each cut as its difference from an earlier one (`lp/differences.rs`) | `rt05`: 2.3 million entries to 0.2 million | Yes |
| A tenth off an arc's cost while its value is below the creep | `rt04` 7.7 to 5.4 × 10^9, `lin32` 6.2 to 5.2 | Yes |
| Dual steps three times larger, or smaller | The bound trails the LP by up to 7%, or the LP crawls | No |
| Extended reductions with the LP's reduced costs | Edges left of `rt05`: 23,606, against 25,694 without them and 31,069 before. Of `alut2625`: 28,202, 30,161 and 38,928 | No |

We expected most of the last one. But the duals leave no reduced cost on most idle arcs, so there is little to add up
along a subtree. That is what suggested the discount, which makes them leave some.

Whole runs, in seconds, with the scheduler and the zero-half cuts as well. The two rows were not timed side by side.

| | `G103` | `rt04` | `rt05` | `alut2625` | `alue7065` | `lin28` | `lin32` | `lin36` | `lin37` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 42 | 30 | 76 | 105 | 11 | 5.5 | 39 | 28 | over 300 |
| After | 6.9 | 9.3 | 37 | 40 | 5.0 | 2.7 | 15 | 39 | 47 |

`lin36` is proved by the program over subsets, which now shares its time with an LP that does not get there.

## Branching

- **When.** The bound lags far behind the LP's optimum, so a bound that stalls says little. The Lagrangian at the
  current point settles much sooner. A node is split when that has settled below the cutoff and the cuts are in,
  [zero-half cuts](zero-half.md) among them.
- **On what.** Most fractional vertices are mere ties. On track2-191 five branches in a row gained nothing, and each doubled
  the search. Probing a few vertices and remembering their gains, with the other changes here, took it from over 25 s
  to 5 s. Measured by the
  bound instead of the Lagrangian, probing bought nothing.
- **Good trees.** Presolve, run on the edges that the LP uses, finds the optimum that shortest paths just miss.
- **Presolving again deep in the search** (996df55) closed such subtrees at once. With probing it bought nothing (185
  against 184), and was removed.

## Still slow

Few terminals far apart in a large grid, but too many for the dynamic program: track2-197 takes 5 to 12 s. Cuts there hold
50 arcs or more, and 30 rounds are needed. A round costs as much where only a few places are still in doubt, and a
presolve between two roots throws the rows away. A draft [keeps them](saved-roots.md). For threads, see [root-threads.md](root-threads.md).
