# Effort follows measured progress

**Problem.** Round 1 chose once. Fixed budgets went to the dynamic programs, thresholds on a part's shape picked one bound, and
nothing was looked at again. On the families that it was tuned on, that was fast. On a map with one small flat-rate district it
fell off cliffs: 17 of the 30 `tariffs` files were proved in a minute. Three findings showed that the choices were at fault, and not the methods.

- `lease` maps that were unproved in ten minutes took 1 to 22 s with the star bound forced.
- track2-052 was unproved in 600 s, and took 0.25 s with a larger budget for one dynamic program.
- On the 2R files, 90% of the time went to a reduction that removed nothing.

More thresholds would only have moved the cliffs.

## The design

One function, `schedule/choice.rs`, picks every task of a piece. The race only runs the prover that it is told to, and reports what it has measured.
Every method can be stopped and continued, and counts its work in one unit, about a nanosecond (`effort/`). One thread reads
no clock, so it repeats itself. [Several do](root-threads.md). Each method forecasts the work that it needs to *finish the piece*, and the least forecast gets the next turn.

| Method | Its forecast |
|---|---|
| A reduction | Its work, over the share of the edges that it is expected to remove. It finds something new only where the piece has changed since it last ran |
| A dynamic program | Its work so far, carried forward over what is left |
| Regions | The cases that are left, at the mean work of those that are solved |
| A search at its root | Twice its work so far, times how far its gap trails the best bound's |
| A search below its root | An estimate of its tree, believed up to 12 times its work so far |

Two rules bound the loss from a wrong forecast. A turn is an eighth of the forecast, and at most doubles the method's work. And no
forecast counts for less than half the work already done, so a method that is always nearly finished lets the others in.

A change to the graph ends the race, so a reduction is also charged with the roots that would have to be solved again.
The next race remembers the last one's forecasts, by less the more the graph has shrunk.

Heuristics cannot forecast. Weighting and rounding share one rule, by which they earn work with their finds (`allowance.rs`). The LP's search of its support still keeps its own pace.

**Below the root** the leading bound is doubted each time its work has grown fourfold (`branch/cursor/`). The other bounds get a
subtree that the leader has searched, and must finish it in half the work. The race also goes on beside the search, and a bound whose gap is a quarter less may replace the plan.

## A weak bound that got there first

On PUC's `cc3` files the parent bound starts first, since it is cheap, and its search was handed over before the flow had had a turn. On cc3-11p their gaps are 936 and 109.
The flow's guess is several times too high there, and a trial waited until the search had done 16 times that guess.

Real, one thread, verified, single runs, in seconds or as the gap at the limit. The two halves are from different machines and seeds.

| | cc3-10u | cc3-11p, 90 s | i640-215 | cc9-2u | noisy-360 |
|---|---|---|---|---|---|
| As it was | 6.6 | 0.88% | 5.1 | 119 | 7.9 |
| No trials at all | 29 | 6.0% | 5.6 | 96 | 17 |
| Every untried bound gets its root before a hand-over | 1.5 | 0.48% | 15.6 | over 150 | 8.0 |
| That, and the challenger in place of trials | 1.8 | 0.44% | 21.8 | over 150 | 17 |

| | cc3-10u | cc3-11p, 100 s | `tariffs` | `branching` |
|---|---|---|---|---|
| As it was | 6.2 | 0.79% | 1.33 | 1.06 |
| Earlier trials, and a challenger that may change the bound | 2.7 | 0.78% | 1.34 | 1.08 |
| That, and the better estimate below | 2.9 | 0.72% | 1.37 | 1.10 |
| That, and every untried bound's root | 1.9 | 0.44% | 1.44 | 1.10 |

We had hoped to delete the trials, and they earn their place. More roots made things *worse* at first, which showed a bias. A cheap bound is the first to end a dive, and a first estimate
of a tree is far too low. A low estimate favours cheap nodes, so the parents led on i640-215, where the flow is three times faster. The estimate is now at least what a stronger
bound's unfinished dive shows, and it survives a return to the root. A bound that was stronger in the last race finishes its root before a hand-over.

Every bound's root cost `tariffs` 5%, in the cut LP on small districts. So only the flow gets that favour, and only against the parents, which are its cheap form.
With the wider rule cc3-10p took 35 to 47 s on three seeds, where 9f46713 took 121. cc3-11p took 320 to 338 s, and had been unproved in 520. Neither bip52u nor cc9-2p is proved in 520 s, and both
still hold a tree above the optimum then.

## Waiting longer for the reductions

A search's guess is of its root alone, and the first race locks the reductions out, since they are charged with its work. So we tried to favour them before it.

| | `towers-600` | `fibre` | `frontier` | `tariffs` |
|---|---|---|---|---|
| A search waits three times as long, against as it was | 3.9 against 10.5 | 1.20 against 1.12 | 3.88 against 3.82 | 1.29 against 1.45 |
| All reductions count a quarter | 2.8 against 10.8 | 1.19 against 1.12 | 3.01 against 2.65 | 1.25 against 1.44 |
| Only those that have been measured do | 22 against 40 | 1.19 against 1.09 | 3.02 against 3.52 | 1.57 against 1.73 |

Each wins on lattices, whose ties give every pass something new, and loses 7 to 9% on real fibre networks. None was kept.

Virtual edges made that lock worse, since they start before most reductions. On `towers` they ran on, and the cut LP then got a graph that one more pass would have shrunk by a third:
towers-600 was unproved in 45 s. Their forecast now grows fast beyond their guess, and once they fall behind, their work no longer counts against a reduction. It takes 14 to 22 s, against 9 to 12 for 9f46713 on a quieter machine.

## The schedulers that lost

Comparing two bounds is the hard part, since a tree's size is known only to within several orders of magnitude. We let **one estimate serve all**
(`schedule/leader.rs`). The logarithm of a tree's size goes by the gap at its root, at one rate, so only the gaps and the work of a node differ, and
both are soon known. A dual ascent is always run, so that a bound that does not suit the graph has something to lose to.

The others are in c8592b3. Real, one thread, unverified, 60 s, one run each, with all of a file's runs on one machine. Files proved, and the shifted mean:

| Scheduler | `tariffs` | `frontier` | `branching` | Files over 3 times the best |
|---|---|---|---|---|
| **The least forecast, with one estimate for all bounds** | 30, 1.27 s | 27, 5.99 s | 31, 0.95 s | 1 |
| Equal shares for all methods | 26, 4.15 s | 21, 12.18 s | 31, 2.54 s | 36 |
| The smallest gap at the root leads | 30, 1.69 s | 27, 5.95 s | 31, 0.93 s | 6 |
| Each bound's own estimate of its tree | 30, 1.21 s | 27, 6.01 s | 31, 0.96 s | 2 |
| Once a bound leads, the others wait | 30, 1.24 s | 27, 5.73 s | 31, 0.97 s | 1 |

So forecasts are worth a factor of 2 to 3 over a plain portfolio, and the cost of a node matters on `noisy`, where the smallest gap was 2 to 3 times
slower. **The last two rows are as good as ours on these files.** We expected worse of them, since an earlier build with separate estimates gave
`blocks` and `towers` to the cover bound. Trials below the root may now mend that. We keep turns for the bounds that trail as an insurance, which costs 2%.

## Estimating an uneven tree

`scripts/districts.py` was written without sight of the solver, to break it. Half of its kinds were kept back, and the other half showed that the
cut LP led on vertex covers (`pairs`), where the cover bound is up to ten times faster. The cover's first dive goes into the deep side of a very
uneven tree, so an estimate that takes all splits for even gave 4e10 nodes for a tree of 6,500. Extrapolating by levels gave 9,600.

Real, one thread, 25 s, two seeds, shifted means (b6fbf18):

| Estimate | 39 such maps | `branching` | `tariffs`, 28 files |
|---|---|---|---|
| Even splits | 5.14 s | 1.03 s | 0.89 s |
| By levels, where that is less | 4.53 | 1.09 | 0.88 |
| ...and a bound that trails delays the hand-over if its own estimate is small | 4.55 | 1.08 | 0.96, and one lost |
| ...and may lead by it | 4.46 | 1.11 | 0.89 |
| The geometric mean of the two estimates | 5.22 | 1.03 | 0.84 |
| **By levels, but no nearer than 32 times the nodes so far** | 4.54 | 1.01 | 0.84 |

With no floor, a comb always looked nearly finished, and i640-213 took 8 s for 2. What is left: on `patching` and `branches` the cut LP still leads where
a cheaper bound is 2 to 4 times faster, and a cover's tree can grow eightfold with a reduction that happens not to have run before the hand-over.

## Wrong guesses

The first version is d9cde2c.

- **Handing over early.** A search that looked long went to the workers before its first dive had ended. track2-052 and -070 then lost
  the dynamic program that would have finished in a moment.
- **The program over subsets forecast its present level.** Its work for each size of set first grows fast, so it won turns that it
  could not use. The forecast now carries that growth forward.
- **Believing estimates up to 32 or 128 times the work done.** Every method with an honest, small forecast then ran to that limit
  beside a search that was nearly finished. With 12, a wrong guess costs less.
- **Judging a new root by an inherited bound.** After a small reduction the cut LP starts again, far below the bound that it had itself
  just shown. On one relabelling of fnl4461fst it was taken for a thousand times weaker than the best, and got no turn for 150 s. The race now
  remembers how near each bound came, and that file takes 60 s.
- **That dominance must come first,** before other tests spoil a cover. On `fibre` it then took 7% of the time, on graphs that the next pass shrank
  fourfold. After that pass it serves `tariffs` as well (0.63 s against 0.71). Adding up the pieces' trees after every few steps cost another 6%.
- **Presolving what the LP has left of a node**, and not only what the decisions have left. On the files where restarts matter, the LP had
  ruled out only 2% to 9% of the edges, and nothing was won.
- **Rounding bounds to the costs that an optimum can have.** In `blocks` a drop costs 1,000 and a street 400, so trees whose premises are
  leaves are 400 apart and not 200. But presolve leaves a few premises that cannot be shown to be leaves, and one is enough to spoil it.
