# Release 0.6 beside 0.5

**A million premises reach 0.1% in about half a minute, where 0.5 is still 0.4 to 0.5% open after 67 s. The quarter is not shown to be faster.**

550fb3df and 34f07bd3 took turns on a virtual machine with 32 EPYC cores, three runs each, 0.5 first, with no warm-up and no link-time optimisation. The maps are from the fresh seed 8467.
**The host was busy:** the cores waited for it 161, 1 and 119 s in 0.5's runs, and 5, 165 and 163 s in the others. So only 0.5's second run and 0.6's first were undisturbed.

## The quarter

It is 20 invented `country` maps, and 20 requests on real cities with each tariff multiplied by 0.8 to 1.25, which 0.5 imported. Each release ran its own `gridwise bench`, with [the manual's flags](../../docs/reference/benchmarks.md#a-quarters-batch). That found no answer wrong, and no bound was above any run's cost.

| | 0.5 | 34f07bd3 |
|---|---|---|
| Proved, of 40 | 39, 40, 40 | 40, 40, 40 |
| Seconds for the batch | over 60, 32.5, 51.5 | 30.2, 34.8, 43.1 |
| The 20th job | 12.8, 7.3, 11.2 | 8.1, 8.5, 8.2 |
| `drops-demanding` | 0.003% open, 30.5, 40.9 | 28.4, 32.9, 40.8 |
| Processor seconds | 853, 563, 694 | 521, 601, 668 |
| The largest peer, MiB | 1,962, 1,990, 2,167 | 2,127, 2,040, 2,109 |

The ranges overlap, and the two undisturbed runs are 7% apart. `aachen-reach100` is no longer among the last three jobs, but `drops-demanding` still ends the batch.

## A million premises

Each release imported the files itself, to the same counts of vertices and edges: 0.5 in 19.2 s, and 0.6 in 8.3. The command was `solve --gap 0.01% --time-limit 70` on all cores. Every plan passed `check`, and the highest bound is below the lowest cost.

| | 0.5 | 34f07bd3 |
|---|---|---|
| Seconds to 1% | 60, 50, 63 | 25, 35, 31 |
| To 0.1% | Not reached | 25, 35, 31 |
| To the end | 67, at the limit | 33.8, 48.7, 44.6 |
| The gap then | 0.54, 0.39, 0.55% | 0.0096, 0.0077, 0.0062% |
| GB | 9.6, 11.0, 9.3 | 7.8, 8.0, 8.0 |

## 34f07bd3 alone, once each

Dense areas that had been tuned on were proved in 7.8 s (18,000 premises) and 5.9 s (31,000). A fresh 100,000 premises took 10.7 s with all served, 20.7 with revenues, 13.1 with a reach and 9.5 with ducts. These answers were verified, and did not go through `check`.
A fresh ten million were imported in 52 s and 12.4 GB.

[The one-thread suites](older-suites-beside-0.5.md) ran once more, on the same files and by the same method, but on another machine of that kind than 0.5's runs. Every tree passed `check`, and agreed with any known optimum. [The benchmarks](../../docs/reference/benchmarks.md#regions-and-smaller-files) have the means. The five maps that had been slower were known to those who changed the solver meanwhile:

| Seconds | 0.5 | 3f1b6804 | 34f07bd3 |
|---|---|---|---|
| `w13c29` | 1.2 | Open at 20 | 1.2 |
| `aachen-full` | 5.5 | Open at 30 | 7.4 |
| `towers-600` | 4.3 | 7.7 | **Open at 20, by 0.009%** |
| `tiers-280` | 1.0 | 1.5 | 1.8 |
| `rt05` | 9.0 | 10.8 | 11.1 |

So the rule of 5% is not kept. The other maps were not compared one by one, though the invented region `passed` took 16.1 s, for 0.5's 13.9.

**Left out for lack of time:** `scripts/bench mixed`, Utrecht's reach on 32 threads, the latest changes to routes and capacities, and the plan of the ten million.
