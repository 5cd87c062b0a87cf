# The older suites: luck, AVX2 and locked-out reductions

**Problem.** [On an EPYC](runs/beside-release-0.3-with-the-endgame.md), `pace` was 9% slower than in 0.3 and `tariffs` 5%, and `i640-211`, `i640-334` and `towers-600` timed out.

Figures are single verified runs on one thread of a crowded Xeon, where one file's time varies by a fifth or more. Old and new were built alike, without link-time optimisation.
**The result was not run on an EPYC, nor beside 0.3.** Before any change, builds as users get them were level with 0.3 here: 0.105 against 0.106 on `pace`.
So the EPYC's 9% is not fully explained. The fastest files take 7 ms, and a trace of one showed no wait for a timer.

## `pace`

Its profile is flat: no function has over 4%.

| Change | By itself |
|---|---|
| Fewer than 100 sites that lie far apart are not [probed](probing.md) | On 48 files probing had never made a kernel, and took up to 34 ms: about 3% of the suite |
| The program over all subsets queues only the vertices that fall after their first visit | Its 36 files take 3.8 s for 4.2 |
| The heaps of the subsets and of their checker hold one number for a pair, and lists keep their memory | Its 86 files take 6.1 s for 6.4, which is near the noise |

Together the mean goes from 0.126 to 0.121, and the median from 39 ms to 35. The aim of 10% below 0.3 is missed.

**Lost:** finding the subsets' depths from each sink, so that a search ends at its widest cut (914d01e5). Those 86 files took 6.6 s, perhaps because the bound is weaker.

## The flow bound

**The time-outs were luck, not instructions.** Forced to AVX2, `i640-215` took 8.2 s for 7.3, but `i640-211` and `i640-334` were open at 20 s, where AVX-512 took 9.
The two added a row's lanes in different orders. `i640-211` then held a tree of 12,027 from its fourth second on, and the optimum is 11,984. Relabelled copies stuck the same way with AVX-512.

- AVX2 now adds sixteen rows by transposing them too, and all instruction sets add them in one order. A test holds them to the same bits. Its speed was not measured.
- **Random dives** start from the root, beside the search. Each takes the vertex with the highest share times a random factor of 1 to 2, does one round, and goes on until the relaxation is whole or too dear.

| The best tree of three relabelled copies | `i640-211`, less 11,984 | `i640-334`, less 42,768 |
|---|---|---|
| No dives, at 2.5 s | 64, 9, 64 | 23, 38, 23 |
| Dives by outflow, at 2.5 s | 9, 9, 37 | They had hardly begun |
| By share, at 2.5 s | 7, 9, 9 | The same |
| **By share, sooner, with one round a step**, at 4 s | 7, 0, 7 | 0, 0, 0, of which a dive improved one |
| With a factor of 1 to 5, at 4 s | 7, 7, 39 | 0, 23, 15, by outflow |

There the dives had 30% of the search's work. They now get the geometric mean of the first node's work and the search's, and at most a fifth.
The two files and three of four copies were then proved in 9 to 13 s. **One copy of `i640-334` was still open at 20 s.** Six files that had been lucky take 5% longer.

**A wrong turn** was to count a dive as work of the node beside it. A sample of `i320-313` then looked dear, the parents won a trial, and it was open at 20 s. Uncounted, it takes 5.4.
That shows how much hangs on one sample of a trial.

## `towers`

**This change (197d37ff) was taken out again.** It won a known file, and only lost on two fresh seeds.

The race locked the reductions out. On `towers-750` the deep one first ran after 11 s, and removed 43%. The scheduler takes a prover's work to be linear in the edges, and an LP that tails off is far steeper.
So once the cut LP has used up its guess on a small plain piece, a reduction counts eight times. Three geometric files of `pace` then seemed slower, so it holds only while the extensions still remove much.

| Seconds | Before | Without that condition | With it |
|---|---|---|---|
| `towers-600`, `-750`, `-900` | over 20, over 20, 3.0 | 5.0, over 12, 5.3 | 11.5, not run, not run |
| Seed 7100 | all over 12 | over 12, 6.8, 7.3 | not run, 6.8, not run |
| Seed 7200 | 5.4, 6.8, over 12 | 3.9, 7.1, over 12 | not run |
| Seed 7300, not tuned on | 1.7, 4.3, open | | 2.5, 4.3, open |
| Seed 7400, not tuned on | open, 1.9, open | | open, 4.8, open |

The open runs had 5 to 10 s. **On the two fresh seeds it only loses.** We kept it since a loss is a few seconds, and a gain ends a long tail. The evidence for that is thin.

## Next

- `blocks-420` is not won back. Its LP has 200,000 entries for 3,000 edges, and a node takes a second.
- In a sample of `tariffs`, the stars' scalar sweep takes 16%, and the checker's narrowing of a cover 11%.
- The allocator takes 9% of `pace`'s small files.
