# Prices at the borders

**Problem.** With [areas at their own pace](areas-without-rounds.md), most of a country's gap was lost at its borders. Ten million premises stood at 0.024%, of which three quarters lay there.
A million with revenues and few exchanges stood at 0.10%. We had concluded that a border through a city, or through idle land, never settles, and so merged such areas, up to 300,000 sites. Those are the areas that the solver cannot prove.

**Decision.** They do settle. Three things had hidden it: lost gains, impatience, and prices that began at zero.

The maps are invented countries, which were used for tuning. Figures are single runs on four cores of a busy machine, with areas of the sizes that 32 threads would get. Costs are in millions of cents, and the million's optimum is about 180,131.

## How we knew

We forced borders through the capital of 300,000 premises, let each rehearsal run for 16 rounds, and logged what the moves of each round would gain.

| Rehearsal | Rounds 1, 4, 8, 12 and 16 |
|---|---|
| The first, on a plan that is 0.7% dear | 117, 21, 17, 19, 15 |
| The second, on the areas' own plans | 11, 4, 1, 0.2, 0 |

So the first never settles because its windows keep finding a better plan, which voids the prices. That says nothing about the border.

## What each change gained

| Change | Why | Gain |
|---|---|---|
| **A move that closes a cycle is spliced** | The regrets did not add up: 72 were traced, of a loss of 91. Two neighbours each wished to be fed by the other. Once the first had its way, the second's move closed a cycle, and was dropped with every real gain that hung on it | The million's first full bound: 0.029% to 0.013%. It reached 0.002% after 111 s for 167, though the machine was a fifth faster by then |
| **A rehearsal ends by its gains, or after 48 rounds** | It had ended if six rounds did not halve them, or when its time was up. With revenues they swing between 60 and 250 for a dozen rounds, and only then fall | From 139 to 3 in 29 rounds, where it had stopped above 100 |
| An area may double after 6 rounds, and grow fourfold after 36. It was fourfold after 6 | Merging is the last resort again | The largest area with revenues has 170,000 sites for 220,000 |
| **First prices from distances** (`entries.rs`) | See below | The million's first loss: 14.0 to 5.6, with 276 areas for 219. Its first full bound: 0.011% to 0.007%. It reached 0.004% after 83 s for 100. With revenues and few exchanges, nothing |
| Windows get all threads while the loss is four times the areas' own gaps, and a third of the time while their gains are large | Those areas will begin again anyway, and a round waits for its slowest window | The rehearsal with revenues: 31 s for 104, though with 40 rounds for 29. Not timed apart, nor from the first prices |
| Near a proof, any loss has an area begin again at once, and threads go by work and not by gap | A proof has to pay for that start anyway, and waits for the last cent as for any other | Not timed |

**First prices.** A window has only the streets near its border, and the trunks that lead there. So it misses an entry that pays because a trunk can go five kilometres away, once two streets are laid there too.
Only the area's whole solve finds that, and then both sides begin again. A capital of 93,000 sites began three times in 200 s, for such entries of its own or of a neighbour.

But the right price of a lone idle road is known: what it costs to lay it, from the neighbour's plan to the border. The neighbour gains that as a prize at the road's end, so it is indifferent, and the entry costs what a real one would.
Entries that share a way to the plan share its cost, and each gets four fifths, so that no ties are left. With 95% the first loss was 6.5, and there were more merges.
[We had ruled this out on paper](towns-as-areas.md#what-lost-or-was-not-built), since it seemed to need a cost for each direction of an edge. Two subtours of two vertices each, with opposite sinks, do the same.

## On 32 cores

**The question for an idle machine:** do those gains hold on a country that nothing was tuned on, and at ten million? They showed three faults that four cores had hidden.

| Fault | Seen | Mend |
|---|---|---|
| **A rehearsal with no time limit held a country's bound still** | On 888 cores a round takes the planner 6 s, and in a capital the windows go on finding a better plan. The second rehearsal ran from 130 s to the end, and [the gap stayed at 0.044%](where-the-time-goes.md#the-fourth-run), where it had been 0.026% | After 40 s, or half as long again as the first attempts, it ends once it has had seven rounds. This has not run on a fleet |
| Five areas each wanted eight of 32 threads | The fifth waited 12 s for a turn, in both passes | They share the threads. With revenues 0.1% came at 83 s, where it had not by 98 |
| A million premises along ducts were never divided | They are 370,000 sites, which is under the threshold. Our own runs had always forced the division. Solved whole, they were 2.3% open at 88 s | Four million edges will do too |

| A fresh million, one run each | Gap | GB |
|---|---|---|
| Every premise served | 0.1% at 19 s, 0.01% at 34, and 0.0005% at 94, with four areas open | 7.9 |
| With a reach, before those mends | 0.083% at 42 s | 8.3 |
| With revenues and few exchanges | 0.3% at 33 s, and 0.055% at 83 | 8.1 |
| Along ducts | **0.33% from 77 s to 109.** One area of 102,000 sites was 1% open after 51 s on eight threads, and then began again for a loss of a fifteenth of that | 9.5 |

With the mends, ten million premises reached 0.1% at 129 s, 0.02% at 236 and 0.01% at 263, in 47 GB. Before this page they took 172, 299 and 383 s. That country was tuned on, and the solver has gained too.

## What lost

| Tried | What happened |
|---|---|
| **No first rehearsal on a wide fleet** (28f0dcd7, undone in bde16738). It takes the planner 40 s while 900 cores idle, and the first attempts take 8 | On 36 machines, ten million premises had 0.3% at 80 s after the check, and 0.044% at 204. With the rehearsal first they had 0.038% at 110. The rehearsal that follows is no shorter for the better plan, and then every area begins again |
| Areas of at most 20,000 sites, with no merges in cities | 0.01% after 134 s, against 107. One exchange's tree has up to 66,000 sites anyway, and conflicts merged the capital again |
| Two rounds of wider windows of the true problem, of 14 streets for 6 | They gained 2.3 of the 28 that the plan lacked. The rest lay in the dropped moves above |

| Not built | Why |
|---|---|
| Nested subtours round a village, whose prices fall with distance as in a dual ascent | No neighbour could gain by collecting such prizes, which is what keeps a border through idle land swinging. But the checker lists each set's vertices, so their size grows with the square of the radius |
| Splitting one exchange's tree | Unless it is cut at the dearest edge on its way to the exchange, the prices need a set as large as the part. In a city such edges are rare |
| Checking the bound beside the planner | It took a quarter of a short rehearsal on a fleet. But while the bound hardly rises, it may take only a thirteenth of the time |
| A variant that solves only the areas that changed | A receipt is only the solver's word, so one from a file would have to be checked again. Only a fleet that still has the original's outputs could skip that |
