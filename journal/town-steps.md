# A town's steps on a working set

**Problem.** [Cuts that are tight at a tree](slack-rows.md) are violated by a few hundredths, so the values must be as exact. A round needs 400 steps where it had 130, and with 150 the gap after 24 s was twice as large. Steps became half of a solve.

Figures are for the LP of `town-15000` alone, on one thread of a crowded machine: 50,000 rows, 111,000 live arcs and 600,000 entries.

## What we counted

| | All | Within 0.06 typical duals of being tight, or in use |
|---|---|---|
| Variables along chains | 54,700 | 5,300 |
| Drops | 42,400 | 33,100 |
| Entries | 857,000 | 593,000 |

So [the working set](working-set.md) of a reach takes nine tenths of the chains' variables, and little else. It had lost here before, with the margin of a reach. Drops stay, since a site's duals take up all that its dearer drops cost.

## What each gained

| | Milliseconds a step |
|---|---|
| As it was | 1.3, by the clock |
| **The working set,** with a margin of 0.3 typical duals | 0.6 by the clock, and 0.48 of the processor |
| Shards of 150,000 for 400,000, with their rows in the order of the map | 0.43 |
| **Entries of 16 bits,** four to a load, which those shards allow | 0.32 |

The last three are from runs side by side. A shard also posts only the lines in which it has entries, and reads the others' posts in order. That exchange had been 15% of a solve on four threads, and was 3% on five.
Plain graphs keep their large shards: `track2-198` took 5.4 s for 3.2 with small ones, which may be luck.

**The limit.** A step has about 800,000 entries in its two products. At one load for each value and a quarter for its index, and two loads a cycle, that is 0.15 ms. So it is within about twice that, and the rest must come from fewer entries.

**The elimination** now changes each sum in place, and drops the worse of two that have the same variables. That made 100,000 sums of a pass for 138,000, and 140 ms of a round for 220.

## A mistake

We chose the margin on late rounds, where even 0.01 typical duals will do. In the first ten the duals move far, and ran into what was left out: the lag was 3 million for 170,000, and a gap of 0.1% took half as long again.
The margin now grows with the creep, and with the duals' share. That took two towns to 0.1% in 5.9 and 7.9 s, for 9.5 and 11.2.

Long runs and the longer life of idle rows at first went by the creep too. A real region's creep is small from the start, so Leipzig kept all its ascent's rows, and took a tenth longer. They now wait for a small shortfall.

## What lost

| Tried | What happened |
|---|---|
| 800 or 1,000 steps a round | Level by the second |
| As many more steps as the cuts take longer, which is the rule elsewhere | Over 1,000 a round, and a fifth slower to a proof |
| Twice the duals' share | The same value, and ten times the lag |
| A fifth of the discount, or idle arcs at full weight | Level |
