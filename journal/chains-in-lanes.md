# What a round costs where sites have a reach

**Problem.** With a reach, half of a solve was the projection along [chains](chains.md) (`lp/falling.rs`), and up to half of another was the dual's witness and its check.

Times are processor seconds on one thread of a machine with all 32 cores busy, whose speed drifts by a third or more. Each is one run, and how long a search takes is partly luck.

## The projection

We counted before we chose. A shard of `aachen-reach100` has 3,700 chains with 20,000 variables. Four in five are in use, they have 1.2 pools each,
and **a step changes the pools of 0.5% of them**, or 5% in the first rounds with prizes.

| Option | |
|---|---|
| Pass over idle chains | A fifth at most |
| A variable for each difference along a chain, which needs no projection | Each would be in all the rows before it, so its steps would be as much smaller. Not built |
| The formula of minima and maxima, in lanes | Nine pairs a variable, and up to 25, each with a division. Not built |
| Single precision | A pool's pulls are costs that nearly cancel. We reckoned with tens of units of lag, where a proof needs less than one. Not built |
| **Keep the pools, and test them** (bc278718) | Exact. Eight chains side by side, one pass forwards for the sums and one back for the values and the test. A lane that fails is pooled as before |

**The roofline.** A block of eight takes about 60 vector instructions, one of them a division, and 290 bytes from the second-level cache. That is 30 cycles at two instructions a cycle, or 4 a variable.
Alone it measured 2.1 to 2.7 ns a variable with AVX-512 and 3.9 with AVX2, on a shared core: about 7 cycles. Going by a step's time, the old code took about 25 ns. Pooling afresh is now 1% of a solve.
The two products are a third of a step, at about one scalar load a cycle. So steps have less than a factor of two left.

The compiler vectorises the loops over lanes only while they have no branch. The last loop, over blocks, was vectorised *across* them, with a hundred shuffles, until it was made flat.

## The witness

The checker takes a sink's cuts as a potential, and that lists every vertex inside them. Nine in ten are rim points.

| `lauf-full`, seconds of the first 45 | 0.3 | Then, of a whole solve of 36 |
|---|---|---|
| Finding the potentials. A street that no cut crosses is copied in one go (`lp/descent.rs`, 6ead2381) | 12.7 | 3.6 |
| Charging them. The checker skips closed arcs, and writes only where an arc climbs | 10.2 | 3.8 |
| Steps | 12.1 | 11.7, for over twice the rounds |

That was a symptom, though. A witness listed 100 million vertices because of [how wide cuts were found](district-cuts.md), and now lists 2 million.

| Seconds, with these two changes and [the root](chosen-root.md) | Before | After |
|---|---|---|
| `lauf-full` | 70 | 36 |
| `aachen-all` | 54 | 30 |
| `aachen-reach100` | 48, with the root alone | 29 |

## Smaller things

| Tried | What happened |
|---|---|
| No first rows for junctions that lie on no rim | Kept. Aachen's first LP has 52,000 entries with prizes, where it had 114,000. Level in Lauf |
| Ruling arcs out only 30% at a time, to spare witnesses | Lost. The first 3% are the outskirts, and hold two thirds of the entries |
| Twice the steps in a round | Level on one file, slower on two |
| Twenty new groups along a chain in a round, not six | A round or two fewer, each dearer. Kept only with prizes |
| Testing only now and then a spare group whose inlets add up to over 2.5 (a0f38bb4). Those tests are a fifth of a solve at 300 m | Lost badly: `lauf-all` went from 10 s to over 36. We think that is the existing ducts, which are free and at 1 both ways, so that their sites were never tested. Files without ducts showed no gain, on an overloaded machine |
| A leaf is no rival in the test for dominance, and shared rim points count | Kept. At 500 m that reduction took over 20 s, and takes 7 |

## Where it stands

At 85afc5b6, in a build with no link-time optimisation. The first column is from earlier runs.

| Seconds, verified | 0.3 | One thread | Four, by the clock |
|---|---|---|---|
| `aachen-reach200` | Over 120 | 50 | 31 |
| `aachen-reach100` | 86 | 29 | |
| `lauf-reach200` | 27 | 17 | 7.6 |
| `lauf-reach100` | 24 | 12 | |
| `aachen-full` | 33 | 15 | |
| `aachen-all` | 54 | 13 | 9.2 |
| `andorra-all` | 10 | 11 | |
| `lauf-full` | 70 | 10 | |
| `lauf-all` | 42 | 8.2 | |
| `andorra-full` | 18 | 2.6 | |

That includes probing and the focused runs. Four threads gain 1.4 to 2.2 times. A shard is at least 12,000 entries, so these LPs have work for three to five, and the ascent and the passes below are serial.

## Still slow

With 200 m or more the LP is small, at 35,000 to 60,000 entries, and a round takes 0.5 to 1 s all the same. Of 30 s of `lauf-reach500`:

| | Seconds |
|---|---|
| Steps. Their number is set by the work of all the rest | 7 |
| Tests of spare groups | 5.5 |
| Passes over all points: the exact bound and dear arcs 2.3, rounding 2.1, stops and shards 2 | 6.4 |
| Witnesses and checks, on all points | 4.5 |
| Reading, drafts and the plan | 4 |

For what has been done since, see [root-of-a-reach.md](root-of-a-reach.md).

So no one loop is left to mend. Aachen with 300 and 500 m and Lauf with 300 m were unproved after 40 s, and Lauf with 500 m took 39.
The number of rounds matters as much: 20 before the first split, since each finds only some of the groups that are missed.

## How an instance could say a reach

This is a design, and none of it is built. Today each rim point is a vertex, with two halves of a street and an edge to its site: 460,000 edges for Aachen at 300 m, and 2.3 million at 500 m.
Dominance deletes seven in ten of the latter. We take them to be the *insides* of circles in the middle.

- A file keeps the streets whole. A group lists *stops*: a street, and the cost from either end to where it comes within reach. That is two numbers for each crossing of the rim, and no vertex.
- Insides are never listed. A group says that it is a disc, and the reader adds them only for a plan that may lie wholly within it, which two groups with no common vertex rule out.
- The model keeps chains as they are in `lp/chains.rs`: junctions, and sorted stops. The exact bound, dear arcs and rounding then pass over stops that are in a row or in use, which is a twentieth.
- The checker needs one new form of layer: potentials on junctions, and on a street only where it is crossed. The potential within any other street is the greater of its ends'.
  That alone is worth having first, since it needs no new file, and would make witnesses a tenth of the size.
- A plan names a street and how far it is laid from each end. Exports already draw parts of streets.

Stored files and certificates stay as they are: a reader would turn rim points into stops, and the old layers remain valid.
