# With a reach, the tree is patched window by window

**Problem.** The tree lagged, and both ways to mend it worked on the whole map. On `utrecht-reach50` each [dive](chains.md#trees) took 10 to 25 s, and the search of the LP's support
was one cold graph of 280,000 edges, which often used up its budget and gained nothing. Together they were about half of the first three minutes. On `aachen-reach100` the optimum came after 33 s of 38.

**Decision.** The streets on which the values and the best tree differ are cut into *windows* (`lp/windows.rs`). Each is solved as a small graph, with the rest of the tree taken for granted
(`branch/cuts/rounding/patchwork.rs`). Threads take them side by side. A patch is put in only if the tree still holds together and still gains, since two windows may each lean on what the other gives up.
Among long chains this replaces the dive, which now runs only within a window, and a round's search of the support.

All figures are single runs on one thread, on a machine so busy that the same work took up to 1.5 times as long. Gaps are in hundredths of a unit of cost.

## What mattered

- **Whole streets.** A tip must often go further than any value does, and the old margin of "one more edge" was one more rim point.
- **Sites link streets.** Two streets are in one window if they meet, or if both could serve a site that the rest of the tree does not.
- **One more window for all that differs by 0.7, wherever it lies.** A loop has its gap in one place, and the LP may want it in another, miles off. Neither end gains alone.
  We had thought that joining them by the way that the tree turns round would do, but a window's size cuts that way. One such loop kept Utrecht 8.6 million too dear.

| `utrecht-reach50` | The tree above the LP's value | In round | At |
|---|---|---|---|
| Dives, and the support as one graph | 390,000 | 17 | 136 s |
| Windows | 876,000 | 16 | 98 s |
| **Windows, and the far one** | 352,000 | 14 | 95 s |

On `leipzig-reach50` five passes took 2 s in all, where the dive and the support had taken about 6.

## What lost

None of these was committed. Each was a constant or a few lines.

| Tried | What happened |
|---|---|
| Windows of 60 or 150 streets, not 600 | All were solved exactly. But on `aachen-reach200` the first pass left three times the gap: a long reach moves a whole comb of cables at once |
| A margin of two streets, along any value above 0.001 | 93,000 edges, and the budget went before the first good dive |
| No margin | It stopped 35,000 above the optimum |
| Dives on the whole map as well, with a fifth of the steps | Level on eight cities: a mean of 17.8 s with and without |
| A pass whenever its work is earned | The LP then still moves, and each tree is soon outdated. After the first, a pass waits for a shortfall of 0.002 |

## What is left

- A large window is cold, and is seldom solved to the end. A pass over Utrecht takes 4 to 8 s, and solves the same hundred small windows again each time.
- Windows are shared among threads, and not machines. Each is a small graph, so it could be a task.
