# Areas with no planner

**The problem.** Every other role in a fleet passes on by itself, but a country's areas go through one planner. It holds the whole graph, makes every task, and takes every output. A deputy hides its death, but not its size or its time.
This page is the design that would remove it, and the measurements that say what that would gain. **It is not built.**

## What the planner costs

| | Measured | Would it go? |
|---|---|---|
| Handing tasks out | [900 simulated peers](large-jobs.md#nine-hundred-peers) come within 14% of their longest tasks. On 888 real cores its protocol's thread took [a tenth of a core](where-the-time-goes.md) | Yes, and it is worth little |
| Its death | Within the noise with a deputy, and 5 to 14 s with its whole site, in the simulator, where a parse is free | Yes. A real successor abroad must also parse the file and rebuild the division |
| Its memory | About 2 GB for a million premises, where a peer that only runs tasks takes 0.3 to 0.9 | Yes. It is why a fleet needs a machine or two that hold the country |
| Its own steps | On 888 cores [nine threads in ten](where-the-time-goes.md) waited for tasks that were not ready | Only if those steps are spread too, which is the hard part |
| The longest area | A round ends with it | No |
| The slow link | 63 s for ten million premises, before anything is acknowledged | No |

**Our wrong guess** was that messages through one peer would be the limit, and so that claims and stealing were what was missing. They would remove the first two rows. The time is in the fourth and fifth.

## The design

An area is a part, as in a plan that is searched. So claims, stealing, rescue and the ledger's gossip serve it unchanged, and only the contents of a ledger are new.

1. **The division is fixed once,** and is the plan: each area's exchanges, and the [pieces](../docs/reference/pieces.md) that it overlaps. Whoever claims an area reads those from its own disk, which has the file. No graph then crosses a link twice.
2. **Each site starts on a connected third,** by the order of the pieces along their curve. Stealing stays within a site until that runs dry, as it does now.
3. **A border has a version:** its subtours and their multipliers. It is a subtree of its own, which is claimed once both its areas have a tree at the present version. Its holder rehearses the window, and publishes the next version.
4. **An area's entry** is its tree as a patch, its bound, its receipt, and the versions of its borders. Entries merge by those versions, and then by the bound.
5. **The job's bound** is the sum of any set of entries whose versions agree on every border. An entry at an older version still counts, less the multipliers that have since fallen. So nobody waits for a round to end.
6. **The job's tree** is the areas' trees, if those agree on every border vertex. Checking that reads only the borders. The verdict would then name a tree for each area, and no peer would hold the whole.

## What stands in the way

- **Areas move.** The watershed follows the incumbent, and a conflict merges two. Under rule 3 a new division is a new plan, which drops all ledgers. Entries would have to be named by their content, as tasks are, and outlive their plan.
- **A subtour may cross several borders,** and the prices that stop one move are found over all that it touches. Two borders that change at once can each undo the other. The planner does those one at a time.
- **Step 5 needs a new rule in the checker,** and step 6 a solution that is no longer one set of vertices. Keepers, exports and certificates all take it for one.

## What to do first

Steps 1 and 5 need no change of protocol, and attack the rows that cost time. A task that names pieces takes the cutting of subproblems off the planner, and off the links. A bound that outlives a change of prices ends the rounds.
