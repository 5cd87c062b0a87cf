# What each part of the search buys

One technique off at a time on the 31 files of `branching`, at commit a00b9ec, through the whole solver. Each figure is CPU
seconds of one thread, from single runs on a loaded machine, with a limit of 40 s on the clock. The mean is geometric and shifted
by 1 s, and counts an unproved run as 40 s. Differences under 15% mean nothing. Every proved cost was the published optimum.

| Switched off | Proved | Mean | Mean nodes | hc7p | i320-315 | i320-343 | i640-211 | i640-241 |
|---|---|---|---|---|---|---|---|---|
| Nothing | 31 | 1.42 | 227 | 15.8 | 3.0 | 6.5 | 5.1 | 5.7 |
| `flow-bound` | 23 | 4.49 | 931 | 14.9 | - | 15.7 | - | 9.0 |
| `heuristics` | 26 | 5.64 | 3,237 | 13.1 | 12.9 | - | 14.2 | - |
| `star-bound` | 30 | 1.51 | 200 | - | 2.9 | 5.7 | 5.4 | 5.7 |
| `reduced-costs` | 31 | 1.68 | 227 | 25.3 | 2.9 | 5.3 | 7.7 | 7.5 |
| `dual-ascent` | 31 | 1.54 | 234 | 15.4 | 3.0 | 7.9 | 6.3 | 6.0 |
| `exploring` | 31 | 1.40 | 261 | 14.0 | 4.1 | 16.4 | 4.7 | 7.2 |
| PUW, from the reference table (another machine, 300 s) | 28 | 10.5 | | 318 | 244 | 14.1 | 505 | 9.9 |

The first search, by dual ascent alone (4413b1e, no presolve), took 162 s on i320-315, 84 s on i320-311, 48 s on i320-341 and
21 s on i640-213. They now take 3.0, 2.1, 21.8 and 1.0 s.

The lead over PUW is smallest on the dense graphs, a factor of about two, where a branch that rules a vertex out gains almost
nothing and every edge must be priced. Reduced costs matter little under the flow bound: an inner node stops while its dual is
still rough.

At 85771e6 the whole suite, with nothing off, gave 31 proved, a mean of 1.51 s and a slowest run of 24 s.

## Restarts, exploring and sides

Restarts gave open subtrees to presolve, and exploring dived from the root's relaxation. Both were off in an ablation of short runs without loss, so it was
repeated with long searches. Commit 9f46713, real, one thread, verified, one run each, all of a file's runs on one machine. Files proved, and the shifted mean of CPU seconds:

| Off | `long`, 12 files, up to 240 s | `open`, 15 | `frontier`, 29 | `districts.py`, 43 | `cities`, 5 | All 250 |
|---|---|---|---|---|---|---|
| Nothing | 9, 27.6 | 12, 3.52 | 28, 5.35 | 35, 2.13 | 5, 14.7 | 231, 2.40 |
| Restarts, and the challenger with them | 9, 27.1 | 12, 3.57 | 28, 5.49 | 35, 2.10 | 5, 14.9 | 231, 2.37 |
| Exploring | 9, 25.2 | 12, 3.20 | 28, 5.40 | 35, 2.21 | 5, 14.4 | 231, 2.39 |
| Sides | 9, 29.2 | 12, 3.63 | 28, 5.59 | 35, 2.14 | 5, 19.4 | 232, 2.42 |
| All three | 9, 24.2 | 12, 3.16 | 28, 5.35 | 35, 2.15 | 5, 20.6 | 232, 2.33 |

Restarts and exploring were deleted in 8b1f3ce. Exploring had about halved three files and slowed two by as much or more. The checker still accepts a solve below
the root, since certificates of 0.2 have them.

Sides stayed at first, since they made `andorra-exchange` four times faster. Once prizes had methods of their own they bought nothing, and [went too](presolve-ablation.md#what-was-deleted).

## The bounds again

At cc5add4, real, one thread, verified, one run each on one quiet machine, with limits of 15 to 25 s. Files proved, and the shifted mean:

| Off | `branching`, 31 | `long`, 6 | `open`, 6 |
|---|---|---|---|
| Nothing | 29, 1.39 | 5, 6.68 | 6, 0.73 |
| `sides` | 29, 1.35 | 5, 6.76 | 6, 0.76 |
| `extension-bounds` | 29, 1.37 | 5, 6.64 | 6, 0.76 |
| `parent-bound` | 27, 1.92 | 5, 6.56 | 6, 0.69 |
| `star-bound` | 29, 1.43 | 3, 6.39 | 6, 0.72 |

Both bounds stay. The parents make the dense files three to five times faster, and only the stars prove the two `bip42` files in that time.

## The `long` suite on one thread

Under the same conditions, at 2ad292e. The two marked with a star are from 3b80ef1.

| File | CPU seconds | Nodes | | File | CPU seconds | Nodes |
|---|---|---|---|---|---|---|
| cc6-3u | 1.6 | 267 | | i640-313 | 564 | 56,151 |
| bip42u | 11 | 58,024 | | i640-345* | 1,127 | 34,255 |
| bip42p | 13 | 79,228 | | hc8u* | 1,529 | 68,137,159 |
| cc6-3p | 94 | 14,866 | | i640-341 | unproved at 1,269 | 36,059 |
| hc8p | 300 | 10,534,022 | | i640-343 | unproved at 1,269 | 38,238 |

The two unproved runs held the optimum when they were stopped.

How the bounds and heuristics were chosen is in [flow-bound](flow-bound.md), [star-bound](star-bound.md) and
[finding-trees](finding-trees.md).
