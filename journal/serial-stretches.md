# The serial stretches of a region

**Problem.** On eight threads `utrecht-drops` took 24 s to its answer, with 2.3 threads busy on average. Twelve of those seconds came before the LP's first round.

**Decision.** The checker's reading, the first tree, the check of probing and the witnesses of shown bounds run beside the solver. What never paid is gone, and the rest is
cheaper or shared. **The aim of five times one thread's speed on eight is missed**: four threads gain 2.6 to 2.9 times, and eight have shown no more.

All figures are single runs on a shared machine, whose speed drifted by a third. Other programs often had some of the eight cores.

## How it was found

`perf record -F 50 --call-graph dwarf`, read in two ways. Samples in each fifth of a second give the busy threads, and a function's *wall share* is its samples, each divided by
the threads that were busy then. On a loaded machine that says nothing. There the stacks under `Batch::work_on` still give the critical path, in processor seconds.

Time with `--json`. Without it `solve` went on for 7 to 13 s to make the bill.

## The first step

These three commits (24ee8d73 to 11c6582c) took `utrecht-drops` from 24 s to 13.5 on eight threads, and its first round from 11.9 s to 6.5. Steps that did not change were
also about a quarter faster in the second run, so not all of that is theirs.

| Change | Before, s | After, s |
|---|---|---|
| Spanning trees, by which every solution is read. A graph sorts its edges once, with their ends, and Kruskal's pass has no branch and uses Rem's sets | 3.1 of wall, 5.2 of processor | 0.5, and 1.2 |
| Probing begins while the checker reads the file and the first tree grows (`share/later.rs`) | It began 1.7 after parsing | 0.3 |
| The check of probing runs on its own thread. Drafts are put off until it has ended, and no bound or receipt leaves before | 1.5 | Hidden |
| An LP that waited for a heuristic took that task from its own queue, and so ran *all* of it. It now lets an idle thread wake, and goes on at the first better tree | 0.9, and 1.9 on `leipzig-revenue` | Not seen, unless all threads are busy |

[Borůvka's rounds](root-of-a-region.md) had replaced sorting because sorted edges miss the cache. The misses came from looking up each edge's ends, and the sort from doing it in each call.

A probing step that is rejected beside the solver costs the whole presolve so far, which starts again without it. On one thread it still costs only itself.

## The second step

These were not timed one by one. The column is what each took of the critical path before.

| Change | It took, s |
|---|---|
| No listing of full components, and no tree decomposition, on a large block of sites. The first removed under 1%, and the second gave up | 0.7 on Utrecht, 1.2 on Leipzig |
| A shown bound's witness is made from a copy of the LP, on the check's thread | 0.9 on Leipzig |
| A root that gives way has no dual checked twice | Part of 1.0 |
| Whole trees are added up beside the LP | 0.3 |
| The stretches of sinks begin short. The first 950 of 40,000 sinks took up to 350 million units, in three stretches, of rounds of about 800 | About 0.3 in each early round |
| Reading a run's results, the shards' board and purging rows are shared | 0.6 on `aachen-reach100`, 1.4 on `drops-demanding` |
| A race keeps its graph's size | 0.2 |

Probing itself does 14% less counted work on Utrecht and 19% on Leipzig, for kernels no larger. A vertex of the frontier is tried again only if what has come to be at stake could make up for
what its best branch lacked (`probing/wastes.rs`). Dead ends go in one pass, since replaying a window's edit costs as much as finding it.

## What lost

**Going to the LP sooner.** The tests by distances take 1 to 3 s on eight threads to remove a seventh of a kernel, and we expected them to lose. Processor seconds on one thread, with them skipped until there is a bound:

| | As it is | No shallow extensions | Nor light ones, nor dominance |
|---|---|---|---|
| `utrecht-drops` | 41 | 42 | 48 |
| `leipzig-revenue` | 61 | 78 | 99 |
| `pei-drops` | 6.4 | 6.4 | 7.8 |
| Five cities together | 13.4 | 11.8 | 12.4 |

On eight threads `--without components,distances,treewidth` was level: 13.2 s against 13.5. They stay.

**A bound on each bridge's gap** (7173ecab) was to halve the search for bridges. By itself it gained nothing that showed, since the bound costs as much as most of the searches that it spares. It is now worked out only when a cheaper one fails.

## Where it stands

At 7818aaad, which also has the sweeps and the LP's root in the densest district. Seconds, verified.

| | One thread | Four | Eight, on cores that others used too | Peak on one, MB |
|---|---|---|---|---|
| `utrecht-drops` at d966e642 | 49 | 23.5 | 24 | 781 |
| `utrecht-drops` | 33 | 12.9 | 20 to 23 | 767 |
| `leipzig-revenue` | 52 | 17.8 | 21 to 24 | 515 |
| `aachen-reach100` | | | 14 | |
| `drops-demanding` | | 33 | | |
| `utrechtreg-drops`, 2.5 times Utrecht's file | 108 | | | 1,802 |

Eight threads on cores that are half taken are slower than four on cores of their own. Probing alone then took 6 s, where it had taken 3.5, and the LP needed no more rounds. The last quiet run on eight is the 13.5 s above.

On one thread Utrecht has a tree within 1.7% after 1.5 s, and a gap of 1% after 22. On eight threads both regions take 1.1 to 1.3 GB. Twenty-one files of `fibre` took 0.95 of their time, before the last two commits.

## What to try next

- **Time it on eight quiet cores.** Whether the shards should leave a quarter of the threads free was not tried.
- **The LP's start** is serial: its ascent and first rows take 0.5 to 1.5 s.
- **Far probes** take 0.7 s with revenues, on one thread. Each must be valid after the edits before it.
- **The order of the sinks** (`Tour::stops`) takes 0.8 s in all, and making a reduction's changes 0.6.
- **The check of what a root has ruled out** could run beside the next reductions, as probing's does. Its floor would have to be posted later.
- **Numbering by place** was not tried again.

[A later page](a-million-premises.md) goes to the LP sooner after all, on large maps full of sites.
