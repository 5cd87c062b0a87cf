# Which techniques still pay

**The question.** Is any of the 43 switches of `--without` idle on every suite?

**Method.** Each was switched off on a sample of 60 files from seven suites, and then on files where it should matter, until one took half as long again. Figures are processor seconds of single runs on one thread, at 80ce878d,
verified, on a busy machine. The same work took up to 1.5 times as long, so only a larger factor counts. Every proved cost agreed.

| Off | File | With | Without |
|---|---|---|---|
| `presolve` | I021 | 0.5 | Over 2 |
| `heuristics` | i320-211 | 0.2 | 0.9 |
| `split` | tiers-220 | 0.5 | 1.6 |
| `bottleneck`, `clusters` | metro-3 | 1.3 to 1.5 | Over 4 |
| `distances`, `profits` | radio-440 | 3.5 | Over 10 |
| `extension`, `replacement` | I061 | 2.2 | 4.0, 4.2 |
| `components` | `hexcells-moderate` | 0.4 | 0.8 |
| `tie-breaking` | `bands-demanding` | 7.7 | 11.9 |
| `virtual-edges` | lin32 | 0.6 | Over 3 |
| `rooting` | `andorra-revenue` | 0.9 | Over 3 |
| `serving` | `optional-moderate` | 3.8 | Over 11 |
| `cut-lp` | G207 | 0.9 | Over 4 |
| `feed-rows`, `leaves` | `lauf-drops` | 1.3 | 3.2, over 4 |
| `zero-half` | `aachen-reach100` | 8.8 | Over 19 |
| `cases`, `lp-support` | `area-18000` | 12.7 | Over 26 |
| `sweeps` | `optional-demanding` | 21 | Over 43 |
| `all-subsets` | cc3-5u | 0.1 | 0.5 |
| `subsets` | track1-049 | 0.03 | 0.28 |
| `treewidth` | track2-052 | 0.7 | Over 2.3 |
| `regions` | towers-750 | 23 | 37 |
| `flow-bound` | i320-245 | 0.1 | Over 1 |
| `parent-bound` | i640-241 | 1.4 | Over 4 |
| `star-bound` | bipe2u | 0.2 | 0.9 |
| `cover-bound` | trunks-66 | 0.2 | 0.7 |
| `counting` | hc8u | 0.5 | Over 2 |
| `reduced-costs` | i640-245 | 1.5 | 2.7 |
| `weighting` | i320-343 | 2.4 | 3.8 |

**Eleven showed no such gain,** and none of them was deleted. A sample of short runs cannot show that a technique pays nowhere.

| Off | What was seen | Why it stays |
|---|---|---|
| `probing` | `leipzig-drops` took 33 s for 25 | That may be real |
| `diving` | Level on four cities, and a fifth slower on `aachen-full` | The same |
| `root-bounds` | Three files with prizes took 1.1 s for 0.7 | [It has paid there before](presolve-ablation.md#what-was-deleted) |
| `tiles` | Level | It is for many threads |
| `degree`, `short-links`, `dominance` | Level, on up to 55 files each | [Two cities once needed `short-links`](presolve-ablation.md#after-full-components). The checker would keep all their rules anyway |
| `rounding`, `dual-ascent`, `challenger`, `strong-branching` | Level, on about 50 files each | They are for [long searches](search-ablation.md), which were not run |

Those last two rows are the ones to try next, on `long` and on all of `cities`.
