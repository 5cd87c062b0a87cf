# A mesh's clock waits for its gap, and plain meshes are swept too

**Problem.** `drops-demanding` and `optional-demanding` [end every quarter](where-the-time-goes.md), and `wayleaves` was 2.5% open after 50 s.

Figures are processor seconds of single runs on a busy machine, verified.

## Plain meshes

`wayleaves` has 6,000 plain terminals on 570,000 edges. Its towns hang from cheap mains, so its full components are too large to be listed, and it needs the cut LP.
[Sweeps](sweeps.md) were only for sites, so it got 12 s of deeper extensions, and then gradient steps on 24 million nonzeros.

Nothing in the sweeps needed sites. A large, sparse graph with 2,000 terminals or more is now swept, and its LP is tried just after the virtual edges. `wayleaves` was **proved in 48 and 51 s**, with two sets of constants close to the last. With those, on a busier machine, it was still open after 67.
There its root gave way to the reductions at a gap of 311, just short of the endgame. The 44,000 edges that were left are too few to count as a plain mesh, and got gradient steps from nothing. They should be swept too.
`backbone`, `prairie` and `tender`, which the virtual edges prove, never begin the LP.

## The clock

A mesh's stiffness and tolerances follow a clock, the creep. We varied its settings at random, and **11 of 22 solves stalled**, at gaps of 100 to 1,400.
Each of those had a faster clock, or flows only before every sixth run. The stiffness had fallen before the cuts round districts had their prices. Nothing kept another map from doing that with the usual settings.

So a round now turns the creep back, to 1,000 times the square of the gap for each sink, in usual arcs. A sound run stays above that by itself. It takes back 60% of a round at most, so the clock still runs out if the gap is the tree's.
With that, ten solves with six runs a round and the usual clock all got below a gap of 300.

That allows longer rounds: six runs of 32 sweeps, for four of 24. A solve has five or six rounds for eight, and so fewer serial stretches, witnesses and checks.

| | `drops`, two seeds | `optional` |
|---|---|---|
| One thread, before | 33.0 | 29.0 |
| After | 28.9 | 31.9 |
| Four threads, before | 48, 60 | 39 |
| After | 40, 39 | 42 |

**So on one thread nothing was gained,** beyond the [allocator's](allocator.md) share. Both rows have that.

## Where the time goes

| Share of `drops` on one thread | |
|---|---|
| Sweeps of short cuts and long ones, and of junctions | 17%, 7% |
| Filling the sweeps anew for each run | 8% |
| Mending, and growths | 9%, 4% |
| Flows and zero-half cuts | 6% |
| Exact bounds, witnesses and their checks | 10% |
| Drafts, and extensions | 6%, 5% |

A sweep gathers and raises 2.2 million entries of short cuts, and 0.7 million of long ones. Each takes nine scalar instructions and about 7 cycles, where the loads and stores alone would take 3.
Vector gathers and scatters might halve that on Intel's cores. We expect nothing from them on the fleet's EPYCs, and did not build them.

## What lost

7774c6be has the first, and the knobs. Effects are from regressions over 33 to 41 runs, on the work until the gap is 300 or 400. Their standard errors are 8 to 10%.

| Tried | What happened |
|---|---|
| **Bundles of calm cuts.** A bundle rests only if all 16 of its cuts are calm, and hardly any did, though four cuts in five are | A run's work was the same. We think that a cut which has rested has more to do |
| A faster clock, of 0.71 | 42% more work, even with the wait |
| A slower one, of 0.84 | Level |
| 16 sweeps a run, or three runs a round | 36% and 29% more |
| Flows for three times the sinks, eight cuts each, or stricter sources | Level |
| Counting all the runs that go ahead on threads | Level or worse |
| The endgame from 0.8 of an arc's cost | `drops` level, and `optional` 38 s for 30 |

## Next

- The gap falls with the sweeps, whatever is done between them. So only a cheaper sweep or a better method will give a factor.
- A sink has 25 nested cuts on about 100 arcs. Gathered once, a nest could be swept in registers.
- The endgame's passes go over the whole mesh on one thread, for about half a second each.
