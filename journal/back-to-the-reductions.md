# Back to the reductions

**The problem.** `towers-600` on a fresh seed was open after 20 s, where 0.5 had taken 4.3. On eight seeds it took 1.3 s to over 25, so one run of each release said little.
In every slow trace the deep reductions never ran. The cut LP began while the shallow ones still removed 9 to 25% a pass, and a reduction is [charged with the work that it makes a race lose](scheduler.md#waiting-longer-for-the-reductions).
When they are forced, the deep ones remove 13 to 53% in a tenth to half of a second.

Figures are billions of counted work, on one thread, which repeats itself. A `+` was still open at 20 to 30 s.

| | `towers-600`, five seeds | `towers-750`, two | `towers-900`, two | `G105` | `blocks-260` |
|---|---|---|---|---|---|
| As it was | 9.3, 5.6, 5.0, 6.9+, 0.8 | 13.6, 9.5 | 1.1, 3.1 | 1.3 | 1.0 |
| Reductions count a 32nd once the LP has done 60,000 for each edge | 1.6, 1.1, 1.5, 8.2, 1.2 | 11.0, 2.3 | 1.4, 1.3 | **2.3** | **2.0** |
| At 250,000 | 3.6, 1.9, 3.3, 8.5, 0.8 | 9.0, 3.2 | 1.1, 2.1 | 1.3 | **1.7** |
| At 120,000, and only if the last shallow pass removed a twentieth | 1.4, 1.4, 1.3, 8.3, 0.8 | 9.6, 2.6 | **1.6**, 1.6 | 1.3 | 1.0 |

**That rule is kept, at 150,000,** for pieces of up to 20,000 edges with few rim points (`schedule/forecasts.rs`). Earlier passes count by halves, since the last may find little. The reductions then run until they are spent, which is what [the scout](slow-by-luck.md#what-lost-a-scout-for-the-reductions-9e65bd81) had not done.
A form that went by the last pass alone, and allowed no rim point, fired only on `towers` among the 90 files of `tariffs`, `frontier` and `branching`.

| Also tried, in processor seconds on three seeds that took 11.9, 20.2 and 6.2 | |
|---|---|
| Reductions count a 32nd before any race | 7.2, 2.4, 2.3. But a quarter [had already cost `fibre` 6%](scheduler.md#waiting-longer-for-the-reductions) |
| A race's work is not charged | 12.3, 7.5, 2.7. Small finds then end race after race |
| One turn for a reduction whose forecast the race has outlasted | 8.5, 8.4, 5.1. The next race locks it out again |

## What is left

Of nine fresh lattices, four have the same work or a little less, one goes from 16.0 to 3.5, one from 5.4 to 2.1, and one from over 16.5 to 4.0. **Two are open after 20 s, as they were.**
With the reductions spent, their LPs still end two or three steps of cost short, and the other methods take over half of the work.
[The zero-half cuts of towns](slack-rows.md) proved one of those two in 8.3. Of six other lattices, two gained and two lost, so they stay off.

No cause was found for the other maps that had been slower than with 0.5, and no build of 0.5 was at hand. `rt05` takes 7.0 to 8.4 by its seed alone, nearly all in virtual edges, which is as much as it had lost.
`tiers-280` took 0.3 to 0.7 processor seconds on three maps, and `aachen-full` 5 to 7.
