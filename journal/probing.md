# Probing

Probes of clauses, and bridges, have since been [removed](streets.md).

## The problem

A city with drops did not reduce. Each premises is a group with about three drops, so no junction is a terminal, and the tests by degree, distance and
full components all need terminals to hold on to. They left 88 to 98% of the edges, in one block, and the LP then took minutes or never ended.

Yet most of such a map is obvious: nobody would leave out a street with twenty houses on it. That can be shown locally. Suppose that a junction is left out.
Then so is each neighbour from which a branch to it would pay, and each dead end that this leaves, and so on, until some house has no drop left.
[docs/reference/probing.md](../crates/proof/spec/probing.md) has the rules. A sketch in C++, with no checker and no way back to a tree, had shown what they gain.

## The design

Sites leave the graph and become clauses over the streets. Edits shrink that model, and what is left is packed into sites again. It is one step, before all
other reductions, so the rest of the solver sees only a smaller graph of the kind that it knows.

| Choice | Instead of | Why |
|---|---|---|
| Every exchange is strict | The sketch's "optimum with as many vertices as any" | A fact then holds for every optimum, and survives each later edit. The kernels are no larger for it on real costs. Ties in invented maps stay open |
| A clause that an exchange refutes stays, as a hard one | Deleting it, as the sketch does | See below |
| The checker replays all edits on one model, in one thread | A check of each window | It needs no word about windows or rims, so a fault in cutting them is caught. It takes about a tenth of the finding |
| The step lists its kernel | The checker's working it out | The replay is then a lemma, which can be stopped, or run on another thread |
| Windows are Voronoi cells by count of streets and clauses | Coordinates | Many files have none. Each round draws its seeds from the last one's rims |
| One branch grows by Prim's rule, for far probes | The sketch's best branch from every root | Its witness is linear in what it rules out, and not quadratic. On Utrecht it takes 0.4 s, where the sketch's far probes and the passes after them took 9 |

The windows are [tasks](../crates/steiner/src/tasks/mod.rs), and have no seed of the run in them. So the kernel is the same on any number of threads or machines.

### The way back

The first plan was the sketch's: delete a clause once every optimum is known to meet it. That keeps the optimum, and fails for every other tree. A tree of the kernel
that is not optimal could then stand for a dearer plan, or for none, while a ledger promises that a plan costs no more than its parts. Undoing it as a SAT solver does would
put every probe into the plan, some tens of megabytes.

So no edit may make any tree of the kernel cheaper than the plan that it stands for. A clause goes only if it is implied without any exchange. A weight is lowered only
on a clause that is hard in the kernel. That cost 4% more edges than the sketch on Leipzig (247,500 against 237,000), which bridges then won back.

A plan's solution is a set of vertices, so the kernel's sites need no way back at all: the real ones find their best drops again. Two things do. A dead end that became part of
some drops is laid if none of its rivals is, and the plan lists those (`lift.rs`, format 2). And a poor tree may pass through a kernel's site, so the toll there is more than all the
map's streets cost, and such a tree stands for laying them all. The first toll was only the kernel's own streets, which is enough for the proof.

## What each part gains

On `leipzig-drops`, which has 497,900 edges. Seconds are of one thread, in a build with assertions, on a shared machine.

| | Edges left | Seconds |
|---|---|---|
| All, with probes of 64 vertices, islands of 24, and a second look within three streets of a change | 235,500 | 12.4 |
| Without bridges | 247,400 | 9.8 |
| Probes of 32 | 235,400 | 10.5 |
| Probes of 16 | 242,800 | 9.1 |
| Probes of 8 | 260,100 | 7.9 |
| Islands of 8 | 235,900 | 11.1 |
| A second look only next to a change | 235,100 | 9.8 |
| Windows of 8,000 vertices, and not 2,000 | 234,500 | 12.0 |

A *bridge* moves the gap in a loop of streets, and splits the probe into two cases. It was expected to take a third off, and takes a twentieth. A site's three drops
go to three different streets, so what is left is real doubt about which streets to lay, and not about where to stop on one.

The three rounds of windows leave 53%, 47% and 46% of Leipzig's model. Growing the tree of a branch is a quarter of the time, and looking for islands was a seventh.

Revenue wants longer probes than drops do. On `utrecht-revenue`, probes of 32, 64 and 128 vertices leave 206,400, 192,600 and 190,000 edges. Probing one vertex in 30 over the whole map, and not one
in 200, leaves 189,300 with probes of 64, and takes less time, since the windows then find a terminal nearby. Probes are of 64 and islands of 12, and one vertex in 50 goes far.

Whole solves, verified, on one thread, with and without `--without clauses`. These are single runs, in processor seconds, on files that 0.3 imported.

| | Edges, thousands | With | Without |
|---|---|---|---|
| `pei-drops` | 259 to 42 | 7.3 | 17.8 |
| `pei-revenue` | 317 to 114 | 5.9 | 6.3 |
| `pei-reach50` | 390 to 141 | 23 | 25 |
| `utrecht-drops` | 831 to 156 | 39, in 0.8 GB | 0.06% open at 127, in 1.7 GB |
| `utrecht-revenue` | 973 to 190 | 44 | |
| `leipzig-revenue` | 576 to 244 | 51 | |
| `leipzig-drops` | 498 to 236 | 0.0003% open at 94. Three threads prove it in 61 s | |
| An invented region of 6,000 premises | 31 to 14 | 2.5 | 4.2 |
| One of 100,000 | 527 to 270 | 0.00005% open at 89 | |

Probing takes 6 to 8 s of a city's time, and its check about one more. The certificate of `aachen-drops` has 3.3 MB, and is checked in half a second.

## What went wrong

- **A hub that may hang anywhere.** With revenue and no exchange, every place is next to the hub, so nothing is a dead end. Probing took 4 s to remove a fifth, and the solve got slower.
  One dual now first rules out nearly all the places at which the plan could start (14,018 to 43 on Aachen).
- **A toll on a plain terminal.** A map of groups alone has no terminal, so one leaf stays as one. Left so in the kernel, its toll was a cost like any other to the LP, whose first
  gaps were a thousand times too wide. `aachen-reach30` went from 9 s to over 25. It is now marked as a group again.
- **Prizes as drops to the nearest terminal** suit a city that is mostly served. On `pei-revenue`, where most is not, they took 12.2 s, against 6.5 with the hub, whose dual ascent deletes
  whole districts. The count of terminals for each prize decides.
- **A reach** gives a site a clause of dozens of members. In a city the first round gains 0.3 to 4%, and in the country half. So a twelfth of the windows go first, and decide.
- **The checker's hash tables** were emptied in the time of their largest content, so after one far probe every other was slow.
- **A hostile certificate** could name lists of any length in one edit, or a kernel larger than its graph. A reader of the rules found both.

## Not done

- Probing again after the LP has fixed edges. A site's edge then stands for streets too, and a part of a draft does not know which of the instance's vertices are its own.
- With revenue and no exchange, no far probe is refuted, so the kernel has no terminal but the hub: as 0.4 imports them, `aachen-revenue` keeps 30,000 edges and takes 13 s, where `aachen-exchange` keeps 23,700 and takes 2.7.
- On many threads the serial parts are the limit: making the model, replaying the windows' edits, and the check. The check could run beside the first reductions.
- Neighbours that come and go together are merged only if their prizes pay for their edge, since a graph has no costs on vertices.

## Where it costs time

Processor seconds at e6daff12, verified, one thread, single runs, with probing and `--without clauses`.

| Maps | Sites among the vertices | With | Without |
|---|---|---|---|
| 25 of `fibre`, as a shifted geometric mean (0.3: 1.19) | 2 to 9%, where counted | 1.24 | 1.15 |
| `drops-moderate` | 13% | 12.0 | 11.1 |
| `aachen-drops`, as it is imported now | 15% | 2.2 | 4.5 |
| `lauf-exchange`, likewise | 26% | 2.7 | 4.6 |
| `cc6-3nu`, with prizes | 10% | **7.9** | 1.2 |

Neither `fibre` nor `cc6-3nu` is probed any more: [slow-by-luck](slow-by-luck.md) has the causes and the rules.
