# The baseline

The tag `baseline` is commit 343909bf83c51edb20fb96cb3fe723a8f32c891c. Later work is timed against it.

It has the first fleet and the first solver: peers that share a search and survive kills, presolve, the dynamic program
over subsets, the cut LP, and a search bounded by dual ascent. The [flow bound](../flow-bound.md) and the
[star bound](../star-bound.md) came later. The code of `gridwise bench` is the same in both commits below, and each was
timed by its own build.

All figures are real wall times on a 32-core EPYC virtual machine that ran nothing else. A mean is geometric and shifted
by 1 s, with an unproved run counted as the limit. No answer was wrong.

## The main job

Nine instances on a 3x3 fleet with slow links and kills. The means of three runs were 15.02, 16.95 and 15.97 s, against
2.97, 2.84 and 2.38 s at c899323, whose jobs often end before the first kill.
[The benchmarks](earlier-benchmarks.md#the-main-job) have a later comparison, and the command.

## One thread

One run each of `gridwise bench TABLE.csv --suite NAME --time-limit LIMIT --threads 1 --parallel 30`. With 30 files at a
time, small differences mean little.

| Suite | Limit | Baseline proved | Mean | c899323 proved | Mean |
|---|---|---|---|---|---|
| `classic` | 60 s | 39 of 39 | 0.054 s | 39 | 0.059 s |
| `fibre` | 120 s | 49 of 49 | 0.957 s | 49 | 0.830 s |
| `pace` | 60 s | 196 of 200 | 0.238 s | 200 | 0.131 s |
| `branching` | 60 s | 23 of 31 | 6.761 s | 31 | 1.771 s |

The gain is in the search. On the fleet, i640-211 took 456,000 to 621,000 nodes at the baseline and takes under 1,900 now.
`classic` and `fibre` barely moved.
