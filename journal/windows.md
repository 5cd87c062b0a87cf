# Windows: a map's root, divided by place

*The rounds of tiles that this page builds on have since become [tasks](tasks.md).*

**Problem.** A map is all root, and a fleet's peers have one thread each. The fleet could [share rounds of tiles](tiles.md), but the solver had none. These are the
shares of one thread's work on `roads-demanding`, roughly, from its trace. Nothing but the checker's reading of the file is small enough to leave serial.

| Reading, first passes | Short extensions | Sample | LP for prices | Two listings | Trials | Checker's listing |
|---|---|---|---|---|---|---|
| 8% | 17% | 7% | 18% | 22% | 15% | 13% |

**Decision.** Cut the map into *homes*, and give each a *window*: the home and some of the map around it (`steiner/tiles/`). A map then takes two rounds.

1. **Advice.** Each window is solved as if the map ended at its rim, by the code that one thread uses, and unchecked. That gives the home's [virtual edges](virtual-edges.md), and shows how far its subtrees reach.
2. The holder tries all the homes' prices together, and raises those that an optimum uses.
3. **Listing.** Each window [lists its components](full-components.md), and its helper's checker passes that. The result is some edges and a receipt.
4. The holder solves what is left. A window that proved too narrow is listed again, and so are all if the optimum uses a virtual edge.

[Later](plain-maps.md) the checks became tasks of their own, and most second listings went.

Advice is only advice: a test spoils all of it, and that costs rounds and nothing else. Every peer makes the graph for itself from the file, by the first pass. So a round's draft has only
the virtual edges and the windows' cells, a few hundred kilobytes, and a successor needs nothing more.

## Why a window is enough

We had thought that a margin must hold two of the largest subtrees everywhere, which was over three times the work. It need only hold those that really cross the border, and the window that they *leave* sees them whole.
So each window says which of its cells its neighbours must have, and the checker sees that they do ([the rule](../crates/proof/spec/arguments.md#full-components)). A home of 750 towns then has a window of about 1,100.

These were weighed and not built.

| Option | Why not |
|---|---|
| A round for each size of subtree | Fifteen rounds, with 36 MB of labels between them |
| The rim's vertices stand in for the terminals beyond | Their subtrees reach as far in as any margin, and all their edges must be kept |
| Neighbours compare hashes of the labels on their border | A set's worth depends on labels far away, so they agree only with twice the margin |
| Tiles of the short extensions | They remove a quarter of a road map's edges, which only repays their own work. The tiles skip them |
| Rounds from within the race, on any piece | Each draft would hold the piece, 5 to 100 MB, and go to every peer |

## Joining the prices

The LP's dual is not unique, so two windows price the same towns differently, and an optimum takes the lower of each. These are the virtual edges that the first trial used, with eight homes on 6,000 towns.

| A home gives virtual edges among | `manhattan` | `roads` |
|---|---|---|
| Its own towns and one ring more | 319 | 247 |
| The same, each 1% dearer | 174 | 112 |
| **Its own towns only** | 57 | 57 |

With none across the borders the listing has about a tenth more work. Trials cost half as much without the sample's edges, but then the first listing never sufficed, in ten runs of ten.
With one ring to spare, half of the windows lacked a cell or two and cost a round. With two, one run in twelve had such a round.

## Measured

The target was 8 times on 16 threads, and 6 times on 24 peers. **Both are missed: the gain is 3 to 4.4.** These are real seconds, verified, in single runs on a 32-core EPYC that also ran the one-thread solves.
The peers were on loopback, with one thread each, and their time includes the upload. The first two rows are of 4d250ae before it was rebased, and the others of 5a338f9.

| Map | Towns | One thread | 16 threads | 24 peers |
|---|---|---|---|---|
| `manhattan` | 24,000 | 91 | 27.7 | 23.5 |
| `hexcells` | 36,000 | 120 | 29.6 | 27.2 |
| `roads` | 18,000 | 85 | 26.9 | |
| `hexcells` | 36,000 | 82 | 23.7 | |

On `manhattan` a round of tiles takes under 3 s, and **the holder's solves take 17 of the 28 s**. A solve of the whole map is 2 s, and it takes three or four, because a raise in one place makes a virtual edge pay far away.
Their work is mostly local reductions, so tiles of those are the next thing to build. A second listing is also of all windows, though few have changed.

On `hexcells` the slowest window set the pace: its second round took 10 s. Homes are weighed by their edges and towns, though the advice has measured their work.
On rasters the serial passes over millions of edges, to read them, make the graph and find the cells, are a fifth of one thread's time.

**One tile that gives up ends the tiling.** At 5a338f9 that happened on `manhattan`, because a listing whose last sizes went from one label to a few was forecast never to end. Growth is now taken against the widest size.

The holder's solves are in no draft, so its death loses those since the last round.

## Where tiles lose

Tiles come first, and the ordinary presolve waits for them. That is a choice made once, and on some maps it is wrong. These are real seconds at 35d2ce3d, verified, in single runs on four threads of a busy machine.
The maps of `scripts/countries.py` played no part in building the tiles.

| | With tiles | `--without tiles` |
|---|---|---|
| `microwave`, `valleys`, `tender` | 2.9, 4.3, 8.7 | 6.5, 6.3, 12.4 |
| `archipelago`, `prairie` | 11.2, 21.5 | 12.5, 25.9 |
| **`cabinets`** | **25.0** | **7.2** |
| **`backbone`**, gap at 70 s | **no bound** | **2.4%** |
| `wayleaves`, gap at 70 s | 1.5% | 1.6% |
| Half of `fibre`, in all | 42.5 | 39.4 |

`cabinets` is 400 towns joined by single roads, so the likely cause is that the ordinary presolve splits it at once, and the tiles do not. That was not traced.
The next thing to try is to keep one worker on the ordinary presolve, so that tiles race it and cannot delay it.
