# Plain maps: less listing, and checks that nothing waits for

**Problem.** A quarter's maps have about 9 s each. On [machines of eight cores](runs/eight-core-machines.md) the plain `-demanding` ones took 8 to 16 s, and `bands` up to 19.
The aim was a critical path under 4 s. [The last study](slow-by-luck.md#plain-maps) blamed the planner's trials. A profile showed that half of all work was the [listing](full-components.md), which was run three to five times.

Figures are single verified runs on four cores of a crowded Xeon, whose speed varied by half from hour to hour. A *path* adds the serial stretches and each round's longest tile, from the trace.
It leaves out the network. **Nothing here was run on eight free cores, or on separate machines.** The builds had no link-time optimisation.

## The result

Seed 9137 was made after the last change. Each run had eight homes and four threads, and the machine was at its busiest. The newer build ran twice.

| | Processor seconds at 58f3f422 | Now | Path at 58f3f422 | Now | Path with 24 homes |
|---|---|---|---|---|---|
| `roads` | 28.3 | 20.7, 18.8 | 8.6 | 5.5, 4.9 | 4.7 |
| `manhattan` | 17.2 | 14.0, 14.5 | 5.7 | 4.1, 4.0 | 4.1 |
| `brownfield` | 19.1 | 14.5, 13.2 | 5.7 | 5.0, 4.6 | 4.0 |
| `bands` | 15.4 | 13.5, 13.4 | 5.2 | 3.8, 4.0 | 3.5 |
| `hexcells` | 35.1 | 15.2, 14.6 | 7.0 | 3.0, 3.4 | 3.1 |
| `terrain` | 28.6 | 16.6, 14.3 | 7.7 | 5.3, 4.0 | 4.6 |
| `greenfield` | 7.9 | 7.2, 6.3 | 3.2 | 2.8, 3.0 | 2.9 |

So the 4 s are missed there. In a quieter hour, three seeds that were tuned on had paths of 1.5 to 3.8 s with 24 homes. Three peers of one thread prove `roads`, `hexcells` and `bands` in 7.0, 4.2 and 3.8 s.

## A faster listing

Milliseconds for one window, in a harness with ordinary inlining. The labels are the same in every row.

| Each with those above | `roads` | Its check | A dear window of `hexcells` | Its check |
|---|---|---|---|---|
| As it was | 159 | 173 | 646 | 696 |
| A half of one terminal is looked up, a queue takes the heap's place, and each label has bits for its members | 99 | | 340 | |
| Those bits go to one *footprint* for each set and cell, and labels are no longer filed by vertex | 94 | 136 | 288 | 486 |
| Footprints are scanned without branches | 90 | 125 | 335 | 375 |

- A single terminal has the most labels of any set, and they were copied for each of its splits. But the limit that they gave is never below the one from the terminals near a vertex.
- In the order of arrival only a tenth of the labels are taken twice. A search that takes more than two for each vertex goes back to the heap.
- Of 56 million meetings of labels in that window of `hexcells`, 1.4 million had no member's bit in common, and those were 166,000 pairs.

**A wrong guess** was that cells would cut the meetings tenfold. They left 44 million, as the sets crowd into a few cells. They stayed because no label is stored twice.
A label still takes 240 ns, where its few cache hits would allow about 30. We suspect mispredicted branches, but the machine had no counters.

The larger gain is in the tail. Counted work had charged each meeting in full, so on seed 4211 a window of `bands` seemed dearer than the cut LP. It gave up, and all tiles with it.
That map went from 9.8 s to 3.6. A tile may now also take what the LP would for a quarter of the map, however small it is, though no run has needed that since.

## Fewer listings

| Change | By itself |
|---|---|
| With no prices, the checker is shown the edges that the advice found. A window that it turns down is listed as before | One listing of three. None was turned down with two spare rings, 2 of 12 with one, and 11 checks failed with none |
| A receipt names only the bottlenecks that the added edges give its own window | A second round has 1 to 9 windows, of 8 to 24, and had all |
| So prices are not tried everywhere again before it | 0.35 s each time, and now and then a third round |
| A check is a task of its own, which only the last turn waits for | The first round's checks, 0.4 s, run beside the trial |
| With no prices, what is left is solved beside the checks too. A hard rest still goes to the ordinary presolve | 0.5 s |
| A window that lacks a cell goes straight to its check, wider. So one spare ring is enough | A round of 0.25 s in half of the runs, and a tenth of the work |
| The listing that shows whether a home needs prices is also the LP's sample | A tenth of the advice's counted work |
| A trial's small pieces go side by side | 1.08 to 0.94 s on `manhattan`, 1.9 to 1.5 on `cabinets`, nothing on `bands` |

We weighed letting the checker's listing be the only one, and supply the edges. Then one bug could give a wrong answer, where it now takes two.

**Which homes get prices** is decided by the growth from two terminals to three. `hexcells` has up to 1.21, and one priced home costs it a third more work.
A limit of 1.28 seemed safe until `brownfield` was tried: its homes lie from 1.1 to 1.47, and its path went from 2.7 s to 8.6. It is 1.22, which leaves no slack. A choice for the whole map would be better.

These changed nothing beyond the noise, or lost: advice with two rings, an LP to 0.1% (more rounds), trials within 9 edges (more windows in the second round), raises twice as large, and a first margin of 0.4%.

## The older suites

**`i640-211` and `i640-334`** [had timed out](runs/beside-release-0.3-again.md) on another machine. In our build `Zip::new` was a call in the flow bound's innermost loops, and a call spills every vector register.
With indexed loops they go from 14.5 and 10.0 s to 7.8 and 6.9, where 0.3, with link-time optimisation, takes 6.0 and 5.6. Whether that other build had the call is not known.
Forced to AVX2, both were open after 20 s. The sweep's code is sound there, but it rounds differently, and `i640-211` never found its optimal tree. 0.3 was not tried that way.

**`towers`.** Virtual edges took a third of the race and never won. Their forecast now grows with the fourth power of an overrun, and not the second. Six files that they win take the same work.
`towers-600` went from one seed of three within 15 s to two, and takes 17.7, 14.2 and 9.3 s, against 9.5, 13.8 and 7.9 for 0.3's better build. Their counted work is 8.4 and 7.9 billion in the three largest methods, on average.

`towers-900` seemed to have lost 60% on three seeds, because the optimal tree came late. On eight seeds the LP's mean work is 961 million, and 0.3's 950. A dispute with nothing contracted, or one ring wider, found the tree no sooner.

**`blocks-420` is not won back.** A scout's veto (b8ad776d) keeps a deep reduction that removes 0.6% from ending the race. That halves the work before the shared search, but on two seeds it is open after 80 s either way, so it was dropped.
Its nodes take about a second each.

`fibre` is unchanged, at a shifted mean of 1.58 for 1.61, and the `lin` and `alu` files of `frontier` go from 2.25 to 1.86.

## Next

- Reading and the first pass are now the longest serial stretch: 0.9 to 1.2 s on a quiet machine, of which making and compacting the network are half. The trials take 0.4 to 1.1 s.
- A tile still needs the whole graph. By its profile a helper would spend 0.15 to 0.35 s on decoding that and finding its cells. That was not timed on a fleet.
- 24 homes take up to 40% more work than 8. That pays only if the helpers come.
- With 12 homes, one place in `cabinets` has subtrees of over 30 terminals once the prices are joined, and the map takes 14 s, where with 8 it takes 6.7. Such a window should be priced again.
- Tiles still come before the ordinary presolve, and a round goes on after one of its tiles has given up.
