# Files that were slow by luck, or for nothing

**Problem.** Four older suites were [slower than in 0.3](runs/beside-release-0.3.md), some files took ten times as long on one seed as on another, and each of the quarter's plain maps should take under 8 s on eight threads.

All figures are single runs, verified, in processor seconds on four cores of a crowded machine. The builds had no link-time optimisation, and 0.3's had, which by itself seems to be worth a quarter or more.
So only builds of one kind are compared. A *path* estimates the time on eight free cores: every 40 ms, the processor time is divided by the threads that could run. It is rough: the same work on `roads-demanding` gave 6.6 on shared cores, where idle threads wait to run and so count, and 10.0 later.

## Probing that could not pay

| Cause | Rule | Gain |
|---|---|---|
| On `fibre` all three rounds ran, and **the kernel was thrown away**. Its sites need tolls of more than a spanning tree, and groups in disguise have too small a charge to pay for those | One pass bounds the sites that the tolls can pay for | 12 to 127 million units a file, about a tenth of its work. Six files go from a mean of 1.47 to 1.22 |
| On SteinLib's prize files one dual ascent leaves almost nothing, but it was used only to choose the root | If it leaves under a fifth, it prunes, and nothing is probed. Two real maps keep 42% and 62% | `i101M2` 0.14 to 0.02, `handsd08` 0.9 to 0.3 |
| A dense graph has no dead ends. Probing only cuts long edges there, slowly | None with over five streets at a mean junction | `D16-B` 1.7 to 0.05. `cc6-3nu` 10.3, 2.1, 1.7 and 2.1 on four seeds, and 1.7, 0.9, 0.9 and 0.7 without probing |

The last two took 31 prize files from a shifted mean of 0.48 to 0.19. That run had a tenth for the fifth, which missed `handsd06`.
The guess had been that `fibre`'s kernels were no easier than its maps. Nobody knows: none was ever solved.

With link-time optimisation on both sides, e3f44886 took 0.91 for 0.3's 0.93 on 17 files from `branching` and `tariffs`, and 0.103 for 0.100 on a fifth of `pace`. So no general loss was found there, though `i320-313` met the time limit in the newer build, and counts too little.
`hc7p` is none either: side by side, neither 0.3 nor 0.4 proves it in 34 s.

## Prices from too small a sample

`lin36` has 132 terminals, and its components reach 30. The LP had seen only those of four, so larger ones undercut its prices, and the listing did not shrink. Raising a few prices by 5% then made the next listing two or three times as long.

| Each with those above | Seed 1 | 3 | 4 | 6 |
|---|---|---|---|---|
| As it was, in an earlier run | 28.7 | 27.9 | 8.0 | |
| A listing that has stopped shrinking, and has cost more than all else, gives its components to the LP and starts again | 3.6 | 10.6 | 9.7 | |
| A raise is no more than what the optimum saved for each edge | | 10.5 | 5.9 | 11.8 |
| Stalling is judged from size to size, and a dear listing that fails is followed by the LP, not by raises | 6.1 | 5.4 | 4.9 | 6.2 |

The last row also broke off listings in their empty tails, for 0.8 to 1.4 of about 3 billion units. With that mended those seeds take 3.9, 4.3, 5.2 and 4.0, and four fresh ones 3.1 to 4.7.

## Plain maps

These are the paths of the `-demanding` maps before any change, on shared cores, and so too low.

| `leased` | `greenfield` | `manhattan` | `bands` | `terrain` | `hexcells` | `roads` | `brownfield` |
|---|---|---|---|---|---|---|---|
| 1.2 | 2.2 | 3.6 | 3.9 | 4.7 | 6.3 | 6.6 | **17.1** |

One of `brownfield`'s homes lay in two parts, and only one got advice. The other had no prices, its window's listing never ended, and all tiles were given up. With advice for each part the path is 4.3, and the work 17 s for 47.

**The target is not met.** At d2f54fea, with the four cores to itself, the eight `-moderate` maps take under 2 s, but these do not fit in 8. The first two took 10.0 and 11.2 before the changes.

| | Path | Reading and advice | The planner's trials | Listing and checking | Work |
|---|---|---|---|---|---|
| `roads-demanding` | 10.2 | 2.9 | 3.2 | 3.7, in two rounds | 42 |
| `manhattan`, seed 501 | 11.2 | 2.5 | 4.5 | 3.9, in two rounds | 42 |
| `roads`, seed 501 | 10.8 | | | | 44 |
| `hexcells`, seed 501 | 13.1 | 3.8 | none | 8.0 | 54 |

The first estimates had put the trials at a tenth to a fifth of the path, so they were not divided. That was a mistake.

**What lost: checking the windows while the planner solves** (681b4e99). A check is wasted if the prices then change. But with as many homes as threads the planner runs the last check itself, after its trial.
`roads` had a path of 6.5 and 35 s of work, against 34 to 39. That is within the noise, and it was not tried on a fleet, where it may pay. With that build, on shared cores, the fresh seed 501 gave `bands` 3.1, `brownfield` 5.2 and `roads` 7.6. Each needed a second round of listing.

## What lost: a scout for the reductions (9e65bd81)

A race's work [locks the reductions out](scheduler.md#waiting-longer-for-the-reductions), and on `towers` the deep ones would take 30 to 45% of the edges. The scout ran them on a copy, with a 32nd of the work, and ended the race once they had taken a fifth.
It found that every time, but what was left was about as hard: the LP still ends one or two steps of cost short.
`towers-900` took 8.1, 3.8 and 3.9 s on three seeds, against 4.8, 3.5 and 3.2. `towers-600` was proved once, in 7 s, and otherwise open after 7 to 14 s either way.
It is still open after 15 s on four seeds, where 0.3, with its better build, proves three in 11 to 14. No cause was found.

## Next

- [Plain maps](plain-maps.md) follows up the tiles, `towers` and `blocks-420`.
- On `cc6-3nu` with probing, an absurd estimate of a tree let the program over subsets starve a search that lacked only a better tree. The scout's commit has an untimed cure.
