# The largest areas of a country

**Problem.** A country is divided into areas, and its rounds wait for the few largest: 15,000 to 26,000 premises on a dense grid of streets. Most areas of 5,000 to 9,500 premises are proved in 1.4 to 4
processor seconds, or about 0.4 ms a premise. One of 18,000 took 144 s, and showed a gap of 0.07% for most of that time.

Figures are single runs on a crowded machine, verified. The areas are the cells of the nearest exchange in an invented country of a million premises. Gaps are in hundredths of a unit of cost.

## Where the shown gap came from

**The endgame kept its bound to itself.** On two threads, the area of 18,000 showed a gap of 1,760,000 (0.071%) from 20 s to 40. Its passes had by then left 7,000. The bound of the LP before them was the last that the checker saw.
Now, whenever passes have left 0.6 of the gap, their rows and searches are copied, and that dual goes the way of any other bound (`endgame/standing.rs`). [An earlier branch](hard-places.md) had the same idea.
With the patches below, one thread shows 47,000 (0.002%) after 31 processor seconds.

We had blamed prizes on junctions for that 0.07%. The same file with its prizes as sites has the same kernel, and the same rounds to the last digit. That comparison had been of two threads with one, and two threads show the same 0.071% without prizes.

**The tree was short.** In an area of 22,700 premises the LP was within 400,000 of its end after 13 rounds, and the gap stayed at 2.8 million. The tree and the LP differed in one block of 17,000 to 24,000 edges, and a search
of that whole support never got past its own root. Ten such searches took 11 billion units of work. The last eight gained 860,000 in all.

[Patches](patches.md) solve such a dispute window by window, but had run only among long chains.

| Streets in a window, and work for each edge | Gap after round 15 |
|---|---|
| No patches | 2,810,000, and 1,830,000 after 58 processor seconds |
| 600 and 10,000, and one window of all that differs much, as with a reach | 2,160,000 |
| 600 and 40,000, of streets that differ by 0.2 | 1,410,000 |
| **150 and 30,000** | **1,030,000**, after 27 processor seconds |
| 70 and 40,000 | 1,240,000 |

A window must be small enough to be solved. Those runs patched from the first rounds on, and took every window. As released, patches begin once a search of the support has run out of work, and take windows of 20 streets or more,
so that easy maps do not pay. Six areas of 5,000 to 9,500 premises took the same time with them as without, and `leipzig-drops` took 38 processor seconds against 42.
The area of 22,700 had, after 24 processor seconds, a tree 680,000 cheaper than it had without them after 58.

## A census

All 462 areas with both changes, each on one thread and for at most 30 s. They have no prices on their borders.

| Premises | Areas | Their premises | Processor seconds | The slowest | Still open |
|---|---|---|---|---|---|
| Under 1,000 | 209 | 108,000 | 14 | 0.2 | 0 |
| To 3,000 | 174 | 300,000 | 51 | 1.4 | 0 |
| To 6,000 | 43 | 176,000 | 43 | 3.2 | 0 |
| To 10,000 | 16 | 121,000 | 75 | Open | 1 |
| To 15,000 | 13 | 168,000 | 345 | Open | 11 |
| More | 7 | 128,000 | 210 | Open | 7 |

The median takes 0.15 s, and the 90th percentile 1.3. **The tail is a cliff at about 10,000 premises:** below 6,000 a premise takes 0.2 ms, and above 10,000 hardly any area closes.

| Premises | Shown gap before both changes | With them |
|---|---|---|
| 13,072, after 30 s | 3,300,000 | 1,410,000 |
| 14,543 | 2,010,000 | 1,500,000 |
| 15,126 | 2,280,000 | 1,710,000 |
| 19,366 | 1,480,000 | 1,090,000 |
| 16,019, after 45 s | 9,210,000 | 4,220,000 |

## What is left

[Fusion](fusion.md) has since replaced the patches of towns, and [most of these areas now close](stronger-halves.md).

[A later look](streets.md) found what these areas have in common, and made them two to four times as quick.

- These areas are still not proved quickly. Nearly all their doubt is one place of 60,000 to 140,000 rows, and a pass over it takes 3 to 7 s. The cells and trials of [that branch](hard-places.md) are the lead.
- On two threads, an area of 20,600 showed 0.095% after 15 s, 0.041% after 26 and 0.028% after 60. Its shown bound did not rise after 26 s, and only its tree gained.
- Probing takes the first 4 s of such an area, and removes only a fifth to a third of its edges.
- In the worst area, of 16,000, passes gain next to nothing, while patches still gain in nearly every one. The tree should get the passes' work for as long as that lasts.
