# Which terminal the cut LP starts from

**Problem.** `aachen-reach200` kept a gap of 1%, which we took for a real one. It came from the file. With only groups, the model hangs a hub
from the file's first group, and that hub was the only terminal that is no leaf, so it was the LP's root. These files list the middle building first.
Merely rotating the sites' numbers took `aachen-reach50` from 7 s to as much as 22.

A plain terminal gives the same bound wherever it lies. A group does not: the LP may start a twentieth of the tree at each of twenty places.
In the middle of a map the parts go round it both ways, and no street has a direction. At the edge they meet within a few hundred metres.

| Option | |
|---|---|
| Hang the hub from another group, in the model | The checker builds the model too, and stored certificates, plans and saved runs are about it. Not built |
| A new step of presolve that moves the hub | A new rule, and a new format. Not built |
| The `Root` step | It only drops places of the hub, and cannot give it new ones |
| **Mark the hub as one more group** (41c21540) | The `Leaves` step does that, as for a plain file. The graph is the same, and the LP may start at any group |

The root is then the narrower of two groups that are farthest from each other, by three sweeps of Dijkstra (`branch/cuts/root.rs`). Among plain terminals, where most sinks are
sites, the same rule replaces "the first", so that the order of the lines does not matter there either. That was a mistake: see [below](#a-plain-root-belongs-in-the-middle).

| `aachen-reach200`, one thread | The LP's gap | Proved |
|---|---|---|
| From the first group | 0.86% | Not in 120 s |
| From the edge, and nothing else changed | 0.08% | Not yet at 50 s |
| With [chains in lanes](chains-in-lanes.md) too | | In 50 s, with all else that had changed by then |

With its vertices and edges shuffled, `aachen-reach50` now takes 4.9, 5.6 and 4.3 s, where 0.3 takes 18.0, 8.5 and 8.1.

The choice takes 0.3 s on 460,000 edges.

**A mistake.** Probing left kernels with a hanging hub that had lost its prizes, beside other terminals. The rule chose one of those, and the hub became a sink whose toll, 36 billion,
no step ever paid. The exact bound was right, since it charges each sink its cheapest way in, but the LP's own value was useless, and `andorra-full` branched for 189 nodes.
A hanging hub is now always the root, and that file took 6.4 s.

**Not done.** With prizes the hub must be the root, and it hangs from the places of the richest site, or of the exchange. That is mostly in the middle, with 60 to 570 places.
Once a good plan is held, rooting again towards a site at its edge should give those requests the same gain.

## A plain root belongs in the middle

When [a round's flows were cut into tasks](dividing-the-lp.md), the first 3% of the sinks had 60% of the work. They lay on the way from the root, at the map's edge, into the city, and their cuts went round the whole city.
A cut holds what is joined cheaply and lacks the root. So with the root in the largest such district, the longest cuts are never needed.

Probing leaves a city thousands of plain terminals. The root is now one in the first district that has half of the best tree, as its streets are joined from the cheapest up.
These are single runs of the LP alone, on the same kernels, in 10^9 units of counted work.

| | Nonzeros at the start | Seven rounds | To the end of the first focused round, and its gap |
|---|---|---|---|
| `utrecht-drops`, from the edge | 1.74 million | | 4.7, and 3,200 |
| From the middle | 1.53 million | | 3.3, and 4,800 |
| `leipzig-drops`, from the edge | 3.72 million | 4.8 | |
| From the middle | 2.73 million | 3.4 | 6.4, and 95,000 |

Utrecht came within 1,000 after 6.0 and 4.1. In whole solves beside an earlier build, with other changes mixed in, three towns took 0.7 to 1.0 of the time, and `drops-moderate` 1.2 times it.
