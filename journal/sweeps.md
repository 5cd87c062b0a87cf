# A fine mesh: sweeps of projections, and cuts that are grown and mended

**Problem.** `drops-demanding` and `optional-demanding` have 6,000 sites among 200,000 junctions. They took 142 and 121 s on one thread, and another seed of each was unproved in 300 s.
All of it was one cut LP, whose gap halved every 8 s. Flows were 30% of that and gradient steps 18%, and the rest of the profile was flat. Reduced costs rule out little
before the gap is under 300 in 11 million, since a needless edge costs only about 600. So the LP has to converge on the whole mesh.

**Decision.** Where `Size::is_fine_mesh`, the root has the same rows and the same checker, but other ways to move its duals and to find its cuts (`lp/cut_lp/sweeping/`).

| | In place of | Why |
|---|---|---|
| **Sweeps.** Each row's dual in turn moves until the row holds, within a proximal step (`lp/mesh/sweep.rs`, `lp/mesh/projection.rs`) | Gradient steps | Those are sized for every arc of a cut, and nearly all are idle. A projection feels only the arcs in use, and needs no discount to keep the others quiet |
| **Growths.** A set grows greedily round each site, and each cut on the way is looked at (`lp/mesh/growth.rs`) | Most flows | A flow visited 1,900 vertices for a cut round 36, since it first fetches a whole unit from afar |
| **Mending.** A long cut that has a price is moved round each place where the values slip through (`lp/mesh/mending.rs`) | New minimum cuts | Those cross arcs that other cuts have used up, so they can take no price |

Flows run once a round, only to seed the cuts round districts. A round ends with a *supple* run, of a fourteenth of the stiffness, because the noise in the duals goes with that.

The machine was shared, and the same work took 1 to 1.6 times as long from one run to the next. All figures are single runs. A *sixth* is such a map with 1,000 sites.

## What each gains

In a throwaway program, after 12 runs of 20 sweeps on a sixth of `drops`:

| Cuts by | The LP's value below the optimum | Seconds to find them |
|---|---|---|
| Flows before each run | 53 | 2.9 |
| Flows before every third | 20,015 | 1.4 |
| Growths alone | 3,354 | 0.6 |
| **Growths, and flows before every sixth** | 126 | 1.6 |

On the whole of `drops-demanding`:

| | Without | With |
|---|---|---|
| Sweeps: passes over the rows until the gap is about 1,300 | 17 rounds of 60 steps or more, and focused runs | 430 sweeps, of two to three steps' time each |
| Mending: the LP's value below the optimum after 16 runs, in that program | 4,300 | 2,500 |
| Creep only on tight arcs, likewise | 4,400 | 2,500 |
| Both, in the solver: the bound's gap | Stalled at 2,500 after 20 runs | About 1,900 after 12 |
| The supple run, on a sixth: the gap | 3,400 | 1,400 |
| Zero-half cuts after it: the gap after 20 runs | 1,300 | 700 |
| Flows for 15% of the sinks: their work in three rounds, for the same gap | 3.9 G | 2.4 G |
| A lower guess at the LP's work, so that it starts before the longer extensions | It starts at 12 s, on 190,000 edges | At 5 s, on 217,000 |

**The ascent's cuts had been cut short.** They may hold 16 Mi arcs, and on seed 7 of `optional` the last sites got none. Each prize needs rows of its own round its district, and flows add those only slowly.
The nests of long cuts are now thinned instead, to a third of the arcs. That and flows for all prizes came together, and took that map from a gap of 2,400 at 90 s to a proof at about 70.

## Where it stood

[A later page](mesh-lp.md) has today's figures, and takes up most of what was next.

Processor seconds on one thread, verified. *Before* is from before all of 0.4's later work on the solver, so a little of the gain is that of other changes. Seed 11 played no part in the tuning,
and only its two builds ran side by side. **The target of 30 s is missed.**

| | The suite's | Seed 7 | Seed 11 | The suite's on four threads, real seconds |
|---|---|---|---|---|
| `drops-demanding` | 142, then 80 | Over 260, then 106 | 117, then 88 | 31 |
| `optional-demanding` | 121, then 41 | Over 290, then 48 | 92, then 40 | 21 |
| `drops-moderate` | 14, then 10 | | | |

With constants close to these, the suite's `drops-demanding` took from 74 to 110 s, seed 7 up to over 150, and four threads 46. Nothing was run on eight.
Real maps with few sites gain little: 3% of `utrechtreg-drops` took 31 s against 32, and 6% of `leipzig-revenue`, at five times the revenue, 13 against 15.
Four files of `fibre` and five of `prizes` were level.

Threads write the arcs' levels with no lock. A change that is lost is noise until the next run, and the bound is worked out again in integers anyway.

## What lost

The first four were only in throwaway programs.

| Tried | What happened |
|---|---|
| **A sparse core, priced by shortest paths.** Each site had a flow on only the paths found so far, from the nearest senior site. Its duals were lifted to the mesh by Dijkstra's algorithm, and each leak became a path | It diverged, with a gap of 300,000 to 700,000 on a sixth. Sites with long paths take a little price on every arc, and then leak everywhere. The "core" was eight times the size of the map after four rounds. A restricted dual is always a bound, and a restricted primal overshoots |
| Boykov and Kolmogorov's flows | Slower than push and relabel even for one cut a sink, since each creep arc takes an augmentation |
| A cap on each flow's work, more creep, no creep, or the wide arcs first | Half the work at best, and as many more rounds |
| Growths of up to 20,000 vertices for a few sinks | No better than 200. They do not find districts |
| **Sweeps on a city** | `utrecht-drops` had a gap of 12,000 at 67 s, where focused steps had proved it at 43. `aachen-revenue` took 10.8 s against 7.1. Its doubt is in a few places, and a sweep still passes over all |
| Handing over to the gradient steps in mid-course | With their usual size the lag went from 300 to 9,000 or more. With the least it stayed, but `drops` took 94 s against 75 |
| A stiffness that falls as fast as the bound's lag would like | The districts' cuts never get their prices: a gap of 2,700 that stays. A higher one was better each time up to 2.5, and 4 was no better |
| Giving way to the reductions with 60% of the idle edges left | The cold root took 30 s to get back. It is still done once the sweeps have run out: on seed 7 a hard place left a gap of 100 to 200, which neither more sweeps nor gradient steps closed in 150 s |
| A discount of 5 or 15% on idle arcs in one run of each round, so that more are ruled out (83682c20) | The later runs are too supple to undo it. The gap grew to 100,000 and more |

We had guessed that the idle mesh was the cost, and that a core would remove it. But a face between two branches of the tree has only some 20 junctions, and half of all arcs carry some value until late.
What was slow was the cuts round districts. Those of over 256 arcs hold under 0.1% of the bound, and nearly all of the late gap.

## Next

- **The tail on `drops`.** After four rounds the gap is a few hundred, in a few places that need zero-half cuts, and each further round still passes over the map. Sweeps on only the rows in doubt, or the city's way
  with its places, should end that in a few seconds.
- The root after the reductions starts cold, and takes 15 to 45 s of `drops`. It could keep the rows.
- Flows are still a fifth of `drops`. They only seed districts, so they could run on a graph whose settled parts are contracted.
- Each run builds its bundles anew, which is a third of its time. Most rows do not change.
- Growths might serve cities and plain graphs too. That was not tried apart from the sweeps.
