# What the borders owe to a country's proof

**Problem.** No million premises had ever been proved. A proof needs every area closed, and the borders' loss at exactly nothing. [The rules for mending a border](areas-without-rounds.md) were made for a gap, and we did not know whether the loss ever ended.

**Decision.** It does end, in three or four generations of new prices. But each begins some cities again, so they must come early. A job that asks for no gap now mends every loss at once, from 0.01% on.

The maps are invented countries, with areas of the sizes that 32 threads get. Figures are single runs on seven cores of a crowded machine, of which a run got four or five. Losses and gaps are in cents.

## A census

Three countries, of a million, a million and 300,000 premises, were cut out once. Of their 71 areas with over 9,500 sites, these 17 were open after 20 s of one thread. That was before the solver's newer cuts.

| Sites | Gap after 20 s | Sites | Gap after 20 s |
|---|---|---|---|
| 15,215 | 76,893 | 34,543 | 1,200,230 |
| 19,891 | 78,663 | 35,860 | 995,980 |
| 20,500 | 74,837 | 38,995 | 136,728 |
| 21,763 | 109 | 40,353 | 1,153,078 |
| 29,197 | 54,313 | 42,785 | 1,760,304 |
| 30,900 | 244,670 | 58,734 | 4,926,826 |
| 32,861 | 147,280 | 59,930 | 5,123,593 |
| 32,984 | 107,897 | 70,100 | 6,703,472 |
| 33,383 | 1,752,880 | | |

Size does not tell which is hard. Three others of 30,000 took 4 to 6 s, and the one of 33,383 outlasted those of twice its size.

## How we knew

We logged each regret with its areas. **Our wrong guess** was that the last ones lie within the capital. In a million they lie in the country round it: a false entry that pays only with changes far from the border, which no window has.
There were 78 after the first attempts, about 30 after the second rehearsal, and then a handful.

| The first million | Before | Now |
|---|---|---|
| A loss of 458,142 beside the largest area was seen at | 70 s | 70 s |
| That area began again for it at | 143 s | 100 s |
| The loss was last mended at | Not by 330 s, when 58,000 still waited | 158 s |

A rehearsal had waited for a loss of a quarter of the areas' own gaps. So the last loss waited until a city was nearly proved, and then threw that proof away.

## What changed

| Change | Why | Gain |
|---|---|---|
| **Near a proof, any loss is mended at once.** A presolve is now told what gap will do | See above. With a gap, the old rules stay | The table above |
| An area with no loss then keeps its border, unless it is closed and was quick | All had a stake of one cent, so a loss of a few thousand unpinned every one. A city nearly always differs from the incumbent's watershed | Not timed alone |
| A regret names the areas that its vertices have gone over to. If all are closed and a new cut changes nothing, no area is pinned | A vertex cannot go over to a pinned area, so such a loss could have stayed for ever | Found by reading. No run showed it |
| A further attempt lasts 5 s, or a tenth of all before it, where it was four tenths | Threads pass on only between attempts. One of a town lasted 34 s | Not timed alone |
| A small area that stays open may have a thread for each 4 s of its work | One of 13,000 sites could never have more than four | Not timed alone |
| [Two that take up one attempt share its solver](bugs/a-cold-copy-replaced-an-areas-solver.md) | A town's third attempt began from nothing | |
| For a gap under 0.05%, areas are as large as for 32 threads | Ten million premises reached 0.01% in 263 s on 32 cores, with areas of 250,000 sites, and in 339 s on 144, with smaller ones. On 888 the borders within the capital held 0.044% | Three million, with a limit of 187,500 sites for 60,000: the borders lost 0.0065% after one rehearsal, for 0.014% after two, and the first rehearsal took 24 s for 33 to 43. But the first bound waits for an area of 189,000 sites for 125,000. |
| An offer or a check that gains an eighth of the gap waits only for the last to end | On 32 cores 0.1% came 4 to 7 s later than with 0.6, once 5 s after the last large area's first attempt. Such a chore waited three times as long as the last had taken | Not timed, and that cause is a guess |
| A plan opens with the hashes that its last bound made | The checker wrote every area's file again, on one thread. The second million ended 4 s after its last bound | Not timed |

With the solver's newer cuts, the second million was then proved in 247 s. Its borders lost nothing from 124 s on. In the first they lost nothing from 129 s, and one town stayed open.
On 32 idle cores, two fresh millions of three were proved in 78 and 112 s. Their last losses came at 45, 55 and 53 s. The third waited for one area of 141,557 sites.

With revenues, a reach or ducts, 300,000 premises had 0.158, 0.050 and 0.676% after 75 s on three threads. Without the first and the fourth change they had 0.159, 0.043 and 0.676%.

## The planner's own steps

| Seconds of the planner, for three million premises | Before | Now |
|---|---|---|
| The crude plan | 3.4 | 2.2 to 3.0. Its parts are the taps' cells, so only their links need a union |
| Cutting out its parts | 1.3 | 0.3. The rest runs while the first are solved |
| Dividing | 1.0 | 0.9 |
| The first offer | 1.8 | Beside the planner, as are all offers and checks of the bound |
| Cutting out nine rounds of windows | 2.3 | While the first of each round are solved |
| Learning from them | 2.4 | 2.5 to 2.7 |
| Pricing | 1.8 | 1.5 to 1.9, in half as many steps |
| Cutting out the areas | 0.9 | 0.7 to 1.0 |
| **While no task can run** | **15** | **8 to 10** |

The machine's noise is a third, so only what has left the critical path counts as a gain. A profile of the rest is flat: no function has a tenth.

## Ten million on 18 machines

One run on 144 cores, with the changes above but for the shared solver and the prompt offers. It had 0.039% at 146 s and 0.01% at about 275, and ten areas were open at 545. The planner posted its first areas 46 s after it began: 14 s for the opening, 30 for nine rounds of windows and 2 to cut out.

**Most further attempts at large areas began from nothing,** and took 25 to 77 s where a warm one took 5 to 17. Two rounds of windows waited 14 and 18 s for threads meanwhile.

| Cause | Mend |
|---|---|
| The machine that had the solver was full at that moment, so the attempt went elsewhere at once | A wide task queues at its home, behind at most one machine's load of others |
| An area waited 30 to 55 s for its turn, and its helper forgot the block | One that has had 40 s of work gets a turn within 18 s, though no thread is free |
| Later, towns of 50,000 to 100,000 sites had one thread for minutes while half of the fleet idled. The cities' shares were far over a machine's eight, and nobody got the rest | What an area cannot use goes to the others. That also makes their tasks wide, so they stay at home |

We read these causes from the attempts' times and machines. The mends have unit tests, and had not run on a fleet when this was written.

## What lost

| Tried | What happened |
|---|---|
| Late prices with a margin of four median edges for a half, so that a move which is much like the last loses too | As many starts of areas over 20,000 sites: 26 for 27, and 32 for 32 |
| Walks to the exchange with no hash sets, and none where a move crosses no border | Kept, since it is no more code. But learning was no quicker |
| Taking an untried area for one with no gap | A mistake. Three million premises were "near" after 63 s, and rehearsed for 130 s while their plan was still changing |

| Not built | Why |
|---|---|
| Keeping a city's solver through a change of prices | What stops a neighbour's move always gives the city a cheaper entry or a larger prize. Its own moves need a dearer entry, but its reductions may rest on the cheap one |
| Offering the crude plan | A successor would begin from it, 11% dear, and skip the sketch |

## What stands in the way

| Of | The measurement |
|---|---|
| Every million in 300 s | One place of one town. The borders are done after about 55 s on 32 cores |
| Ten million's proof | Borders through a capital's core lose 1 to 2 million a move, in moves of 300 to 1,600 changes, and do not settle. Three million premises that began with small areas ended with two of 218,000 and 144,000 sites, and ten million had 381,000 and 296,000 |
| Ten million to 0.01% in 100 s | The planner's steps above still grow with the country, and with the windows take 46 s. The largest area's first attempt then takes 60 s on one machine, and the borders lose 0.014% until two more rehearsals have ended |
