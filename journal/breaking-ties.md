# Breaking ties in presolve

**Problem.** Flat tariffs make many trees equal, and a strict test can delete nothing that some optimum uses. With
strict tests alone, 4 of 9 generated maps were unproved after 20 s. In three of those the best tree was already
optimal: the search was lost among its equals.

**Options.**

| Option | For and against |
|---|---|
| Accept ties in each test, as the literature does | The equal tree must avoid the edge, and must outlive every other reduction. That means searching the live graph again for each tie, and guarding against two extensions that each give way to the other. Built only for the simple bottleneck test |
| Perturb the costs once, for the whole solve | Bounds could no longer be rounded up to a whole cost, and an edge that wins its ties once wins them for ever |
| **Perturb for one pass, then round back** | Chosen. It is 25 lines, and no test knows of it |

Costs are shifted left, and noise is added that sums to less than one old unit. An optimum of the noisy graph is an
optimum of the true one, so the pass may use strict tests as always. Noise is fresh in each pass. If the costs use
nearly all 58 bits there is no room, and the pass runs without.

All 9 maps are then proved, in a mean of 0.42 s against 6.06 s. `fibre` has few ties, and does not change.

**The shape of the noise** matters less than having it. CPU seconds for a 200 by 200 grid of equal costs with 2,500
terminals, from single runs on a loaded machine:

| Noise | Seconds |
|---|---|
| **Spread over 8 octaves, and far less on the best tree** | 5.5 |
| Uniform, and far less on the best tree | 7.8 |
| 16 octaves, and far less on the best tree | 7.3 |
| 8 octaves, with no regard to the tree | 12.4 |

This is safe only because presolve's output is copied and never recomputed. Below the root, design rule 3 forbids it.
