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
| Virtual edges | Their listing's work, with its growth carried forward. The rest counts by its square, once it is beyond their guess |
| A search at its root | Twice its work so far, times how far its gap trails the best bound's |
| A search below its root | An estimate of its tree, believed up to 12 times its work so far |

Two rules bound the loss from a wrong forecast. A turn is an eighth of the forecast, and at most doubles the method's work. And no
forecast counts for less than half the work already done, so a method that is always nearly finished lets the others in.

A change to the graph ends the race, so a reduction is also charged with the work of the searches, and of a program that is the favourite.
The next race remembers the last one's forecasts, by less the more the graph has shrunk.

Whatever cannot forecast, or trails, has *not yet paid*, and gets one part in 32 of the work: a weaker bound's root, a trial, a look for cuts or separators, a check that only shows a bound.
Weighting and rounding start from that share, and earn more with their finds (`allowance.rs`). The LP's search of its support still keeps its own pace.

**Below the root** the leading bound is doubted each time its work has grown fourfold (`branch/cursor/`). The other bounds get a
subtree that the leader has searched, and must finish it in half the work. The race also goes on beside the search, and a bound whose gap is a quarter less may replace the plan.

## An order in place of guesses

Before a method has run, something must stand in for its forecast. That had become fifteen fitted numbers, and nine more gated the two listings by the graph's shape, their growth and their work.
Eleven others each gave some side activity a sixteenth to a sixty-fourth of the work. They failed on maps that they were not fitted to. On `backbone` virtual edges were cut off by a cap on
their work, in the middle of a listing that would have ended, and the first bound came a minute late. lin36 was unproved until they waited for the first pass of reductions.

Only the *order* of the guesses mattered. So `ladder.rs` lists the methods in that order, and each rung waits for 1.65 times the work of the one below. The side activities share one ratio.
A listing has one limit on its growth and one on its memory, and otherwise lives by its forecast like any other method.

Real, one thread, verified, all of a file's runs on one quiet machine. Shifted means of CPU seconds, or the gap at the limit. The last column is from just before 52a0f873, so it also has other changes to the LP and to reading. Its cover bound was a rung lower, which took `branching` from 1.31 to 1.68,
and its virtual edges waited a little longer. With the final order, 11 of those files took 0.36 against cc5add4's 0.33.

| | 9f46713 | cc5add4 | The ladder |
|---|---|---|---|
| `backbone`, 90 s | 2.8% at 120 s, in an earlier run | 19% | 59 |
| `wayleaves`, 90 s | 0.45 to 0.58% at 120 s, in an earlier run | 0.81% | 0.71% |
| lin36 and lin37, 20 s | 5.1% and 2.3% | 5.4% and 7.1 | 2.6 and 3.4 |
| fnl4461fst, 20 s | 0.0006% | 0.001% | 14 |
| Nine demanding maps of two fresh seeds | | 18.3 | 16.6 |
| `tariffs`, three seeds, 10 s | 1.36 | 1.64 against 1.40, in another run | 1.47 |
| `fibre` | 1.15 | 1.19 | 1.27, and the same without virtual edges |

Some rungs do matter, and we found them by getting them wrong.

- **The plain listing goes before the first pass.** After it, `leased` took 9.8 s for 2.7, and `valleys` 9.9 for 4.3. Going first costs `fibre` 4%.
- **Virtual edges go after that pass, but on a small graph after the cut LP too.** With no gate at all `fibre` was a fifth slower: its kernels have 10,000 edges, and the LP closes them in a turn or two.
  The growth of a listing does not tell those from lin36, where it wins. So they wait for a fixed amount of work. Small VLSI files pay for that with up to 0.8 s.
- **The stars go before the flows, and the flows before the cover.** The other way round, bipe2u took 0.8 s for 0.1, and i640-111 1.8 for 0.4.

Neither charging a reduction a third of the race's work, nor expecting more of it after a small change, moved `tariffs` or `fibre` by over 3%.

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
bound's unfinished dive shows, and it survives a return to the root.

Every bound's root cost `tariffs` 5%, in the cut LP on small districts. So only the flow gets that favour, and only against the parents, which are its cheap form.
Without it cc3-10p was unproved in 75 s on three seeds, and with it took about 60. A stronger bound also used to finish its root before a hand-over. That cost `tariffs` 3%, gained little on cc3-10p, and is gone.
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
towers-600 was unproved in 45 s. So the work of a program that has fallen behind does not count against a reduction. `towers` is still the suite's slowest kind.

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
