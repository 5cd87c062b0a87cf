# Areas without rounds

**Problem.** [Areas went in rounds](towns-as-areas.md). A million premises took three to reach 0.01%, and ten million never ended their second. Half of the cores waited for the largest area.

**Decision.** Each area goes at its own pace, its solver pauses and never restarts, and a hard area keeps its old border until that costs more than its own gap. [The manual](../docs/internals/areas.md) has the method. The rounds are in 898ca383.

Its rules for ending a rehearsal, and for merging, were [superseded](prices-at-borders.md). So were [those for a proof](proving-a-country.md). The million is an invented country with 487 exchanges. Figures are single runs, unless they say otherwise.

## What the log showed

We had meant only to remove the barrier. But on four cores nobody waited, and the million still took 273 s to reach 0.013%. The work itself was being thrown away, in three ways.

| Waste | How we knew |
|---|---|
| **A stopped solver went back to its last draft** | An area of 31,000 sites had 0.002% after 24 s. In six runs of 4 s it had 0.38, 0.24, 0.080, 0.063, 0.061 and 0.061%. Some small areas had the same gap after three rounds |
| **Any change of a price began an area again** | The four largest areas were solved from nothing twice. Their borders lost 0.2 to 0.8 million cents each, while their own gaps were 3 to 21 million. Nearly all of the loss lay between villages |
| **The first rehearsal was cut short** | It had two rounds of windows. We had thought that prices for a plan that is 0.7% dear were worth little |

A draft of a city also passes the 16 MB that a task's output may have, so on a fleet no large area could have gone on at all.

## What each change gained

| Change | On the million, four cores |
|---|---|
| Before | 0.13% after the first round, at 82 s. The borders and the seams of the plan were two thirds of that |
| Five rounds of windows first, and each area's plan taken move by move, with false entries spliced | 0.028% at 78 s, of which the borders lose 0.012. Half of the gain in time is a quieter machine |
| Eight rounds, until the moves gain under 0.005% of the cost | The borders lose 0.008%, for 1.6 s more |
| Paused solvers | Not timed alone. On 32 cores the largest area went from 0.18% to 0.037 and 0.010 in three attempts, in 32 s |
| A hard area is pinned until its loss passes its own gap | With a threshold of 0.005% of its cost the largest ones began again at once, and the gap stood at 0.028% for 56 s |

**Pinning.** Any areas and prices give a bound, so the bound's areas need not be the incumbent's. A new partition takes the pinned areas as they were, with every priced subtour that touches them, and the incumbent's borders for the rest.
Waiting until the loss passes the own gap is the rule of renting skis: a proof pays for that area at most about twice, and a job that stops at a gap often not at all.

**The bound that is shown** must not fall back while areas begin again. Two partitions differ in connected regions, and agree on the prices between those. So each region is taken from whichever shows more.

**Where a paused solver lives.** It hangs on its subproblem's block, on the machine that ran it. So it is freed with the block, and a task is still a pure function: without the solver it only takes longer.
A fleet sends an area's next attempt to the same machine. The start and the time limit are left out of a task's name, so a planner's successor finds the attempts that are under way.

## On 32 cores

**The question for an idle machine:** do ten million premises keep it busy once no area waits for another, and what do the borders within a capital of over a million lose?

| Seconds from the command | 0.1% | 0.02% | 0.01% | At the end | GB |
|---|---|---|---|---|---|
| A million, in rounds | 47 to 51 | 50 | 95 | 0.008% at 95 s | 14 to 15 |
| Now | 31 | 35 | 47 | 0.0016% at 92 s | 6.6 at 0.01%, and 9.3 |
| Ten million, in rounds | Never | | | 0.17% at 274 s | 43 |
| Now | 172 | 299 | 383 | 0.0087% at 383 s | 50 |

The rows have other seeds, and the new ones also have [another allocator](allocator.md) and [the solver's own gains](streets.md). Ten million kept 25 cores busy on average, and 31 during the first attempts.

The capital's core is the exception to cheap borders. Four areas of 100,000 to 160,000 sites lost 0.0056% of the whole country between them, which was three times their own gaps. They were merged twice, up to 326,000 sites, and began again each time.

## What lost

| Tried | What happened |
|---|---|
| A better first plan, from 80 microseconds of the real solver for each site | It was 0.53% dear and not 0.73, took 21 s more on four cores, and left the same loss at the borders |
| Threads by the square of an area's size | The largest got 24 and kept about five busy, while the small ones waited. Ten of 32 cores worked for 15 s |
| Evicting the solver that had paused longest | Those were the cities, which wait for many threads. The one with the least work goes now |

| Not built | Why |
|---|---|
| Outputs that a running task sends now and then | It needs the same affinity, and a change of the protocol. Nor could one machine then take turns among 500 open areas |
| A warm start from the old LP, after a change of prices | Most of what a solver has done rests on reductions that the new prices void. Pinning made such starts rare |
| Prices from the duals of an LP across the border | The solver's LP is on a reduced graph, so its duals do not hold on the file's |

## Rehearsals

| Change | Why, and what it gained |
|---|---|
| A slow border goes after two rounds of windows, not four | The third and the fourth hardly lowered what moves would gain (57, 38 and 30 million cents). Two rounds fewer leave the same loss, with 220 areas and not 302 |
| No rehearsal ends for lack of time before its slow borders have gone | On 144 cores a round took the planner 4 s, and the first rehearsal ended before any merge. The borders then lost 0.07%, not 0.02%, and 2,190 areas began again |
| It ends only after a round of wide windows, and every fourth round is one | With revenues, narrow windows went on finding crumbs of a million cents, while a wide one found 80 |
| A wide window goes on over 20,000 idle vertices | The largest losses were villages 130 junctions from the border, which pay only if they are fed for nothing. Not timed alone |

**Revenues with few exchanges remain the weak case.** A million premises with 70 exchanges were 0.13% open after 430 processor seconds and 0.10% after 660, nearly all of it at the borders.
Their areas have 200,000 sites, and each new price sends the false entry to the next idle road, which takes a whole solve to find. With a reach, a million had 0.064% after 370.

We tried first attempts of a third of the time, so that such moves would show sooner. Areas then began again before they had any bound, up to four times, and both kinds were slower.

## What stands in the way

| | Measured |
|---|---|
| Threads | One thread brings the million to 0.01% in 413 s and 2.5 GB, on a busy machine. So 32 gain nine times, where the aim is 20. From 30 s on only the dense areas are left |
| A proof | 300,000 premises had 0.001% after 77 s on three threads. A conflict then merged two dense areas into one of 75,000 sites, which stood at 0.003% of its own cost for over 100 s |
| Real regions | Divided by force, Prince Edward Island, Leipzig, Utrecht and its province take 1.6, 1.4, 2.2 and 1.8 times the whole solve's work, where it was 2.4 to 4. A loss of 0.003% has their largest area solved twice. So they stay whole |
| A variant | It begins from its original's plan, but with no areas, prices or receipts. Those would have to be carried through the numbering of another file |
| The planner, for each million premises | The checker reads for 2.6 s. An offer takes 0.5 s, a check 0.1 to 0.5, and taking all areas' plans 1.3. It no longer waits for that reading |
