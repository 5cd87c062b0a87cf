# Prices near break-even

**Problem.** With no exchange and a revenue near break-even, Leipzig was unproved after 100 s. Utrecht was not even probed, since its plan could still start in too many places.

**Decision.** None of this is in the product, since its gains were mixed. The code is in 9e24bd5c for the ascent, 3799815b for probing and e38d713e for the root. 97518bf6 leaves a kernel more room for its tolls.

Figures are single runs on one thread of a busy machine. Every site has the same revenue: 1,198 in Leipzig, 560 in Utrecht and 2,500 on Prince Edward Island.

| Change | Gain |
|---|---|
| **The places that are kept lie together** (`reduce/starts.rs`). They had been the richest sites', all over the map, so no probe could rule them all out | Probing finds 280 to 460 terminals in Leipzig, where it had one. The gap after 70 s was 0.035% for 0.29%, in a run that also had the richest heir, below |
| A plan is probed with 30 edges for each such place, and not 100 | Not timed by itself |
| **An heir goes on with the component** (`bound/ascent.rs`). Some 860 sites took over in turn, and growing the town again was nine tenths of the work | An ascent on Leipzig's kernel takes 0.6 s for about 1.8. The one that roots the plan still takes 2.3 for 4.2 |
| A probe tries no cases if a larger one has just stood | By itself, 7 to 9% of probing's work, for kernels up to 0.3% larger |
| A probe's longest walk is 12, and not 24 | 1 to 12% of its work, for the same kernels |

Together they prove Utrecht in 30 s and the island in 20. **Leipzig is still 0.3% open after 45 s**, with an exchange or without. Its flows take 5 to 9 s a round, since each site needs its own copy of the cuts round a town.

**Finding the first terminal is luck.** A later run of Leipzig, with other samples of far probes, had 15 million entries again, and was 0.12% open after 100 s.
And Aachen with no exchange, at 60% of its revenues, took 6.6 s for 4.4, in a build that also had other changes.

## What lost

| Tried | Result |
|---|---|
| The heir with most left of its prize, so that fewer take over | As many took over, and one ascent took three times the work |
| A budget for the ascent that roots | Utrecht kept 13,300 places for 6,000, and was 2% open after 60 s |
| Thinning the ascent's cuts, as on a mesh | The LP has 2.5 to 3.8 million entries for 7.2, but was no sooner done |
| Rationing wide cuts, as with a reach | Quicker rounds, and 0.062% for 0.021% after 55 s |
| Probes of 32, 20 or 12 vertices, with fewer bridges | Up to 60% less of probing's work, but kernels up to 16% larger |

## Slow, or a stall?

In a stall the method that would prove a map gets no more turns. Neither of these is one. Both ran at bb87ea8d, on one thread of a busy machine.

- **Leipzig at 1,198 with no exchange** was 1.4% open after 410 s, on a shared core at the lowest priority. Its bound had not moved since the 35th second, so it looks like a stall.
  But the LP had its turns to the end. It had 18 million entries, and ended only its first round. That is the bad luck above, and it stays a miss.
- **`towers-600`** ended within half a minute with each of five seeds.
