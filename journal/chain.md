# The plan is a chain

**Problem.** Presolve ran once, on one peer, and could not be put aside. A death lost all of it, so other sites ran backups. An easy
job could wait behind it, so there were rules by file size. And what it handed over was final: track2-124 went to a search
that never ends, although its treewidth program would have finished.

Every time here is real, and every answer was checked.

## Slices

Presolve pauses between any two steps and keeps its memory. When it has done half a second of work and removed a sixteenth of the edges, it
writes a **draft**: a valid plan with its proof, which is copied to all. A thief or a rescuer starts from that.

A draft holds the reduced graph, the best tree and the methods' forecasts, but no LP and no table. So a death during a long LP still costs that LP,
unless a racer has got as far.

## Challengers

Beside a search, one peer takes up the plan's parts again. It gets at most half of the search's effort so far, and an eighth of what the whole search is
expected to take. It begins no method that would not finish within that.

| Option | |
|---|---|
| Keep the warm race of the peer that made the plan | Not built. It dies with that peer, and the hand-over prunes the graph, which ends the race anyway. A cold start repeats only what was done before the hand-over |
| Close a part's root in the ledger when the challenger solves it | Not built. It would lose no ledger, but could not use a part that has only shrunk |
| **Start from the plan, and replace it** | Kept. Any peer can do it, and one rule serves for a part that is solved, split or shrunk |

A plan wins if it is solved, or if it is a quarter smaller and its search looks four times shorter than the rest of the present one. The first
condition bounds the number of changes, whatever the estimates say. Plans are ranked by the order of magnitude of their nodes, and a winner gets
two more than the plan that it beat. Ranking by generation first would let one peer that was cut off for a day overrule the rest.

| track2-124, one thread, unverified, seeds 0 to 7 | Proved in 240 s |
|---|---|
| No challenger | 0 |
| **Challenger** | 6, in 89 to 170 s |
| And the treewidth program tries random orders for a lighter one | 7, in 69 to 194 s. Not worth its code |
