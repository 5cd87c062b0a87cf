# The time left, from samples of what is open

**Problem.** The share done used to be the weight of the finished subtrees, each counted as half its parent. Real trees are combs, so
bip62u said 99% a fifth of the way in. A range for the time that was built on that had to be very wide to hold, such as "75 s to 4 h".
The target: after a search's first tenth the range holds 9 times in 10, and its ends are within a factor of 4.

**Design** (`search/outlook/survey.rs`). Up to 1% of the work [probes](estimates.md) the ledger's open leaves, and most often those whose size is least sure.
A leaf's probes stay good while it is open. The range is the nodes left at the recent pace, widened by how few probes that rests on, and never narrower than a factor of 4.
One that would be wider than 25 is not shown. In a fleet one peer makes the survey, and its forecast goes round with the gossip.

## Options

Real runs are too slow to tune on, so the trees of 18 real searches were recorded and replayed, as one worker and as 32 would search them. They had 37,000 to
1.6 million nodes: SteinLib's I320, I640, BIP and HC, and 6,000-town maps. The figure is the share of moments at which the nodes left were right within a factor of 2, for one worker.

| Nodes that the survey may expand in all | 10,000 | 30,000 |
|---|---|---|
| Probes stratified by depth (7bdb536) | 56% | 80% |
| ...and a leaf's old probes forgotten once the search enters it | 38% | 66% |
| ...or leaves drawn by the inverse of their probes, and not of its root | 56% | 72% |
| By the gap to the cutoff alone | 69% | 88% |
| **By depth and by gap, whichever is rarer** | 67% | 92% |

By depth alone a probe loses a comb's spine among the twigs of the same depth. On the dense I640 graphs real forecasts were then 10 to 100 times too low.

With the final constants and fresh seeds, on the same trees, for one worker and for 32:

| The survey's nodes | A range is shown | It holds | Its ends are within 4 |
|---|---|---|---|
| 3,000 | 12%, 7% | 82%, 87% | never |
| 10,000 | 71%, 53% | 91%, 95% | 9%, 1% |
| 30,000 | 98%, 89% | 96%, 97% | 74%, 33% |
| 100,000 | 100%, 99% | 100%, 98% | 99%, 90% |

So **the target takes about 100,000 sampled nodes, which is a search of 10 million.** A replay flatters: it has no better trees, no change of bound and no change of pace.

## Real runs

On 6,000-town maps that were not among those trees, scored at even steps after the first tenth. The one-thread runs shared a loaded machine, so their pace varied.

| Search | Nodes | A range is shown | It holds | Its median width |
|---|---|---|---|---|
| 304 cores, 32 s | 38 million | 95% | 89% | 4.0 |
| One thread, three maps | 4 to 7 million | 94 to 96% | 90%, 84%, **65%** | 4.0 |
| One thread, three maps | 0.7 to 0.9 million | 46 to 74% | 95 to 100% | **10 to 17** |
| One thread, three maps | 0.4 to 0.7 million | 11 to 24% | **31 to 64%** | **17 to 19** |

**So the target is nearly met from a few million nodes up, at about 8 times in 10, and missed below that.** The few ranges that the shortest searches show are mostly too low. A search
with dear nodes may show none: i640-313 did not, in 8 minutes and 78,000 nodes. The share done can be far off early: the fleet's said 61% after 4 s, and 14% after 7.

**The share that is shown** (`search/outlook/share.rs`). It used to be the latest forecast's, and on hc9p it read 59%, 4%, 75% and 24%. A lucky probe, or a better tree that
throws the samples away, moves a forecast by a factor of 30. Showing the highest so far would have left it at 59% for most of the search. So a forecast now sets only the pace: the nodes since
the last one use up their part of what it says is left. The range for the time still follows the forecast. At the root nothing forecasts, so the share counts the gap's orders of magnitude, down to a millionth.
That flashed 38% in the first second of hc9p, so a root under 20 s old claims less. In 200 s on two threads the old share then read 3, 90, 42, 1, 4, 0.2 and 12%, and the new one rose from 0 to 0.2%. The search did not end, so its true share is not known.

**A wrong turn.** At first a forecast was made only from six probes or more. When a new probe then showed a leaf to be far larger, and so the sum unsure, the old and too low
forecast stayed up. Now the unsure one replaces it, and hides the range.

On 88 threads bip62p's range was too low for minutes in its tail: at most 233 s, with 727 s to go.

A better tree throws a part's samples away, since it may shrink the search tenfold. No run here lasted hours.

## Nine times in ten, or nothing

On hc7p with three bounds off, a range had held on 5 of 14 reads, and said "1 to 14 s" with over 125 left. Each survey's raw figures were then logged on one to eight threads, and rules were tried on those logs.
Four runs of hc7p and three of bip42p and bip42u held 21 times in 23, so that failure did not come again there. Two others did.

- **A stale range.** When the search changed its bound, or found a better tree, the survey threw its samples away and said nothing. The old forecast stayed up until the new nodes had outrun it, and those were 30 times slower. Now an empty forecast replaces it.
- **A tree that fools the probes.** hc8p, with its cover, flow and cut bounds off, has 10.5 million nodes. For most of its run, 20 to 60 probes agreed that 1 to 3 million were left. Once they said 87,000 of 9.8 million.

These are the reads after the first tenth. 895 were made, most of them on two runs of that tree, so it weighs most. The logarithm of each reach is over the root of the probes.

| The range | Shown | Held |
|---|---|---|
| 4 down and 4 up, as before | 624 | 52% |
| 2.5 down and 8 up | 574 | 70% |
| 4 and 4, and up by as much as the search has outrun its forecasts since it had a quarter of its nodes | 373 | 80% |
| 2.5 and 8, and since a sixteenth | 107 | 85% |
| 2 and 12, with no memory | 359 | 74% |
| **2 and 12, and since a sixteenth** (`caution.rs`) | 61 | 93% |

**The 93% is of the logs that the rule was chosen on, and it is bought by silence.** All 61 reads are of one run. No search of a million nodes or fewer showed a range, though theirs had held.
It now takes 23 probes' worth to show one, and 300 for its ends to be within a factor of 4. So the survey goes on to 10,000, and not 400. The share done is worked out as before.

Not tried: a probe that visits the second child first, or strata that count a step along the spine for less than a step off it. A better probe is what would let the range show more often.
