# Split a cluster off, instead of listing its crossings

**Problem.** A district with a flat rate lies among ordinary roads. Presolve leaves the district and a few dozen junctions, which hang from five or six of its towns. The [cover bound](cover-bound.md) prices junctions badly
and so stays out, and the cut LP takes a tenth of a second a node. Half of such maps were unproved in 30 s, though each half takes a few seconds alone.

**What was there.** [Regions](separators.md) found the cut, and then searched the district again for each case. Sides would have solved the roads' half, but found no side from a ball.
Both treat the boundary as if a tree might cross it in any way. It cannot: the towns are 6,000 apart inside, and no road costs under 26,000.

| Option | |
|---|---|
| Let the cover's search branch on the junctions | The roads' cases would multiply the district's. Not built |
| Tell regions which crossings are too dear | It would still be limited to eleven boundary vertices, and wait for its turn. Not built |
| Move any edge that is dearer than the bottleneck distance between two terminals from the one to the other | The optimum stays, and no split is needed. But a tree that is not optimal may then stand for no tree of the file. Not built |
| **Move all of a cluster's edges to one gate, if no cheap path leads out and back** | The gate is then a cut vertex, so every tree maps back, and the old split does the rest. The rim may have any size |

The clusters are those of Kruskal's algorithm on the terminals' distances, which the bottleneck test has just worked out. Each is a run in one line of the terminals, so whether a junction lies inside is two comparisons.
Floods from the rim stop when only one goes on, and that one is the gate, so neither the solver nor the checker reads the whole map for a cluster.

## Measured

CPU seconds on one thread, verified, with a limit of 15 s. The machine was busy.

| | Without | With |
|---|---|---|
| `stalls/metro-1`, `-2` and `-3` | All unproved | 0.8, 3.9 and 1.4 |
| Eight maps of `scripts/districts.py metro`, with 265 to 370 towns in the district | Four unproved, and 2.5 to 5.3 | 0.4 to 3.2 |
| `fibre`, shifted mean | 1.61 | 1.61 |

## Where a junction is on the rim

The rim must be of terminals. A junction that has roads and also serves two towns at the flat rate bars the split, and presolve again leaves 20 to 60 vertices around the district. We made twelve such maps, with 3 to 20 of those junctions, and four were unproved in 12 s.
Regions saw no gain in cutting off 3% of the edges. Sides would not look at so few edges for so many cases, or threw their result away as too small.

Both count edges, and these few hold most of the gap. So the *outskirts* of a core of cheap edges are now always a side (`separator/outskirts.rs`), and what is found there is always kept. Eleven of the twelve then take 0.4 to 2.7 s.

In the twelfth, two forests are within a hub's price of each other, so both stay, with three junctions. Forcing the cover's search on it is no cure: its bound there is 6% short.
A single terminal, with an edge to each forest's hub, could stand for them, and the cover would price that exactly. That needs a new rule, and was not built.
