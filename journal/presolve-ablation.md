# What each reduction buys

**Problem.** The first presolve had the classic tests: degree, bottleneck distance, short links, reduced costs and
cut vertices. It left about 14,000 vertices of a `fibre` network, and none of 13 was proved in 2 s. Dual ascent was
within 0.1% on most, but that gap is the cost of dozens of edges, so reduced costs removed next to nothing. A large
graph has to be shrunk by local arguments before any bound is of use.

## Ablation

One technique off at a time, at commit 2fb61b3. Each figure is CPU seconds on one thread, as a geometric mean shifted
by 1 s, from single runs on a loaded machine. The same build gave 0.84 and 0.89 s on `fibre`, so differences under
10% mean nothing. A count in brackets is how many were proved, if not all. Every proved cost was the published
optimum, and on the maps all runs agreed with each other.

- `fibre`: 49 files, 20 s limit. SCIP-Jack's mean in the reference table is 3.60 s.
- Track 2: the 94 PACE track 2 files numbered below 190, less 079, with a 10 s limit. SCIP-Jack's is 0.62 s.
- Maps: 9 scratch road graphs and grids, of 2,000 or 6,000 towns, most with flat tariffs. 20 s limit.

| Switched off | `fibre` | Track 2 | Maps |
|---|---|---|---|
| Nothing | 0.86 | 0.10 | 0.42 |
| `distances`, and so the next five | 4.63 (42) | 0.17 | 18.3 (1) |
| `extension` | 1.85 (48) | 0.12 | 3.48 (6) |
| `replacement` | 1.39 | 0.11 | 0.61 |
| `profits` | 1.03 | 0.12 | 0.90 |
| `extension-bounds` | 0.94 | 0.11 | 0.46 |
| `tie-breaking` | 0.92 | 0.14 | 6.06 (5) |
| `split` | 1.09 (48) | 0.11 | 1.45 (8) |
| `short-links` | 0.87 | 0.12 | 0.45 |
| `bottleneck` | 0.92 | 0.10 | 0.50 |
| `root-bounds` | 0.89 | 0.09 | 0.37 |
| Conflicts between replacing edges | 0.86 | 0.10 | 0.42 |
| A short search of small parts | 0.87 | 0.10 | 0.41 |

The last two bought nothing and were removed; 2fb61b3 still has them. `root-bounds` looks idle too, since the LP
comes straight after it. It stays because dense graphs get no LP, and it is what finds a good tree and a first bound
for a run that is stopped early.

## After full components

Does [listing them](full-components.md) make any reduction needless? Just after 14f5ecf, real, one thread, verified, one run each, with limits of 15 to 60 s. Shifted means of CPU seconds:

| Switched off | `country`, 14 | `fibre`, 49 | `tariffs`, 30 | `frontier`, 23 | All 148 |
|---|---|---|---|---|---|
| Nothing | 3.06 | 1.09 | 1.73 | 3.52 | 1.57 |
| `components` and `virtual-edges` | 4.96 | 1.04 | 1.46 | 4.41 | 1.68 |
| `extension` | 3.32 | 1.53 | 2.03 | 3.90 | 1.95 |
| `replacement` | 3.30 | 1.67 | 1.88 | 3.42 | 1.87 |
| `profits` | 3.24 | 1.18 | 2.29 | 3.60 | 1.75 |
| `extension-bounds` | 3.18 | 1.10 | 1.73 | 3.55 | 1.59 |
| `sides` | 3.00 | 1.10 | 1.75 | 3.53 | 1.58 |
| `root-bounds` | 3.08 | 1.10 | 1.61 | 3.10 | 1.53 |
| `short-links` | 2.71 | 1.08 | 1.70 | 3.13 | 1.53 |

No. The extended tests now do little on `country`, but the other suites need them. Without `short-links`, two of seven `cities` files were unproved.
Nor do virtual edges make the plain listing needless: without `components`, 13 country maps took a third longer, and `valleys` 18 s for 7.

## What was deleted

Three of those looked idle, but that run had no dense graph and no prizes. This one is at cc5add4, real, one thread, verified, one run each on one quiet machine, with limits of 8 to 25 s.
[The long searches](search-ablation.md#the-bounds-again) agree with it.

| Switched off | `tariffs`, 30 | `stalls`, 4 | Districts, 19 | `frontier`, 24 | `fibre`, 49 | `pace`, 51 | `streets`, 5 | `prizes`, 7 |
|---|---|---|---|---|---|---|---|---|
| Nothing | 1.85 | 1.09 | 1.07 | 3.17 | 1.27 | 0.27 | 5.39 | 0.03 |
| `sides` | 1.86 | 1.10 | 1.07 | 3.15 | 1.26 | 0.26 | 5.60 | 0.04 |
| `extension-bounds` | 1.85 | 1.06 | 1.08 | 3.15 | 1.27 | 0.27 | 5.57 | 0.03 |
| `all-subsets` | 1.86 | 1.09 | | 3.19 | 1.27 | 0.27 | | |
| `root-bounds` | 1.82 | 1.08 | 1.08 | 3.16 | 1.26 | 0.28 | 5.45 | 0.40 |
| `clusters` | 1.74 | 2.43 | 1.20 | | 1.26 | 0.26 | | |
| `virtual-edges` | 1.79 | 1.09 | 1.25 | 4.42 | | | | |

The first two went in 1dd7f90. The checker keeps their rules, since 0.2's certificates and its running jobs have such steps. `root-bounds` stays for the prizes, and for an early bound.
We deleted `all-subsets` too, and put it back: PACE's track 1 did not miss it, but cc3-5u took 0.6 s for 0.1. With a dozen terminals and many ties, the program that prunes is sixty times slower.

## The passes

[The scheduler](scheduler.md) chooses which pass comes next. What each pass does was settled here.

- **No bounds in the first passes.** Four dual ascents with local search took about 0.3 s a round on 25,000 edges.
- **Short extensions before long ones.** Every replaced vertex brings the rest within fewer hops, so the first
  passes look at 8 neighbours and one step. Wider or deeper first passes were no better.
- **No skimming.** A sweep used to skip more and more items while its tests failed, which halved PACE track2-079. A pass now stops once it no longer pays against the waiting prover,
  and without skimming that file takes 4.7 s against 4.6, and `fibre` 1.30 against 1.31.
- **Two roots, not four**, and the LP soon after: 22 `fibre` files went from 1.36 s to 1.13 s. Every other width that was
  tried made no difference beyond the noise. A second sweep on the same distances was no better either.

The first tree and the use of threads have pages of their own: [first-tree.md](first-tree.md) and
[presolve-threads.md](presolve-threads.md).
