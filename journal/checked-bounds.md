# Show only the bounds that the checker has passed

**Problem.** Verifying covered the word `optimal`, and nothing before it. Presolve's bound was the solver's own, and yet it was shown as verified and stopped a job at `--gap`.
With an error of 5% planted in it, an answer's bound was above a known tree. Most maps never leave presolve, so that was most of the bounds that anyone saw.

## Where a checked bound lives

A step shows that the old graph's optimum is at least the new one's plus what was paid. So a bound on a piece says nothing, to the checker, about what is left of it later.

| Option | |
|---|---|
| Check each part's bound again when a plan is opened | Every peer would pay for a root, or the plan would carry the duals |
| Give each part's first bound a receipt | A bound from before the last reduction is lost, and a cap or a fixed cost that is wrong would still pass |
| **A *floor* under the piece as it was made** | It is a receipt like any other, so the plan's format is the same, and the last release reads it |

The checker adds up floors, fixed costs, caps and the search's bounds by the same code that confirms an optimum (`Plan::lower_bound`). A plan of the last release has no floors, so its unchecked bounds are not shown.
The solver keeps its own bounds, to steer by.

## Beside release 0.2

A 0.2 peer gossips its presolve's bound, passes on whatever it hears, and writes it into the end of a job that it stops. Its search's bounds were audited already.

| Option | |
|---|---|
| Believe a sender whose release checks | Its messages are in the old version while an old peer lives, and a stored end does not say who wrote it |
| Read every such bound as 0 | An upgrade would take away the bound of each stopped job, and one that stopped at its gap would seem far from it |
| **Take none while the job runs. Show an end's, and say `plain`** | The checked bound is a field that the old version does not have, so nothing can launder one. In a mixed fleet only the presolve's own peer knows its bound |

## When to check

A pruning step is checked anyway, and its bound comes free. A race's bound rises at every turn, and checking each would cost as much as the turns of a cheap bound.
So a check waits until the race has done 32 times its work, less in proportion to the share of the gap that it would close (`schedule/showing.rs`). The first good bound is checked at once, and by that count the tail costs 3%.

**The shown bound can lag.** After 16 s on one thread of a busy machine (two runs), the gap on `aachen-reach100` was 1.3 and 1.6% plainly, and 5.1 and 6.3% verified. In one run of 12 s it was 3.2% against 58%.
On `lauf-reach200` it was 6.6% against 10.0%. Waiting for 12 times the work was no clear gain (1.5 and 7.2% on the first, 13% on the second), so 32 stays.
Each check replays the race's notes from their start. A checker that kept its state between checks could be asked far more often.
The witness goes into a copy of the notes, so the search and the certificate are the same as without it.

## What the two shared

The solver called the checker's count of non-terminals, so an error of 1 planted there gave 8 wrong verified optima in 20. They also shared the drawing of noise, where a draw above its stated limit would have hidden a cheaper tree,
and the greatest cost. Each now has its own, and the checker lowers each draw to the limit. `evidence/separation.rs` reads the source: outside `evidence`, the solver may name only the format's data.

Two copies do not help against a wrong argument. The checker's count is held against brute force for that.

## Open nodes

Their bounds [have receipts too](bugs/open-bounds-had-no-receipts.md).
