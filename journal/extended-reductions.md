# Extended reductions

**Problem.** After the classic tests, I025 still had 26,000 edges. Rehfeldt and Koch (2023) show that the rest falls
to tests that enumerate small subtrees. What to build from their paper, and what to leave out?

**Decision.** One search (`reduce/extension/prober.rs`) answers one question: can this star be in an optimum? Deleting
an edge, replacing a vertex and dropping a needless bypass are all that question. The first version took I025 to
about 2,600 edges in a second.

**Every test is strict.** A strictly cheaper tree disproves an optimum even if it uses edges that have since been
deleted. So distances are computed once a pass and never repaired, and threads need not see each other's verdicts.
Ties are handled apart: see [breaking-ties.md](breaking-ties.md).

## What was tried

The figure is the mean number of vertices that presolve left of 12 or 14 `fibre` files, before the LP existed.

| Change | Vertices left | Kept |
|---|---|---|
| 16, 32 or 64 known distances a vertex | 1,418, 1,195, 1,158 | 8, then 32, then 64 |
| Depth 2, 3 or 5 | 1,339, 1,195, 1,158 | 1, then 3, then 4 |
| Also taking away just the arms at one branching | 1,251 to 1,195 | Yes |
| In late passes, extending old leaves as well as the newest | 1,099 to 855 | Yes |
| Letting a replacement add 1 or 3 more edges than it removes | 1,195 to 1,210 or 1,240 | No |
| **Profits in the bottlenecks between terminals** | **763 to 520** | Yes |
| Forcing a cheapest edge to a terminal into the subtree (b839a1e) | 1,184 to 1,184 | No |
| A terminal beside the subtree must hang from some leaf (b839a1e) | 1,184 to 1,223, and slower | No |
| Profits in the short-link test (87323e7) | 520 to 512 | No |
| Profits in every join, each paying for those that it spoils (87323e7) | 520 to 508 | No |

**A wrong turn.** Using profits in every join of the spanning tree, with no payment, left 191 vertices rather than
1,195. It has no proof: one join can earn a profit from an edge that a later join then needs for itself. Working that
out gave the rule in `reduce/distances.rs`. Only a walk that reaches a terminal can spoil a profit, so all other
walks may have theirs, and so may one that does.

## Dense graphs

The limits were first tuned on roads, where a leaf has two or three ways on, and a leaf with more than 4 was left
alone. Three random geometric graphs, of 5,000 to 20,000 vertices of degree 14 to 16, then stayed unproved after 15 s:
too dense for the LP, and too large for the search. Allowing 6 ways on, and 9 in the deep passes, proves them in 2.1,
3.6 and 9.3 s, and costs `fibre` little. Trying the cheapest edges first, to fail sooner, made no difference.

## Not built

- **Terminal separators.** A greedy search of four stalled kernels found the edges that lie behind a separator of at
  most four terminals: 13% in PACE track2-191, 27% in I003, 3% in I077 and 1% in G105. That caps the gain, each
  region needs up to 15 exact solves, and the LP closes such regions anyway.
- **Voronoi bounds, ascend-and-prune.** They need a small gap, and by then the LP is running.

## How it is checked

Brute force stops at about 40 vertices, where an extension hardly gets going. So `tests/presolve.rs` also compares
random mixes of techniques with the bare search on grids of up to 126 vertices, with ties and with huge costs. Longer
runs of that test, on 12,000 and then 24,000 seeds with three mixes each, found no disagreement.

`tests/extremes.rs` attacks the whole solver from outside: grids, hubs, long chains, set covers and hypercubes of up to
900 vertices and 450 terminals, with costs that add up to the parser's limit, differ by 17 orders of magnitude, are
zero or are all equal. Five mixes of techniques, one of them checked, must agree, on one to three threads and with
overflow checks on. About 12,000 seeds, over three versions of the code, gave no wrong bound and no panic. 1 to 2% of
them take over 2 s, and those that we looked at were grids of nearly equal costs.
