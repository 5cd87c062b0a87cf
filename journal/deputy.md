# A deputy for a large job's planner

**The problem.** A country's areas go through one planner. When it died, its successor had to parse the file, have the checker read it, and rebuild the forest and the watershed, before any of 29 helpers had a task.
For a million premises the parse alone takes 4 s and more. The target has the busiest machine wiped every 20 s, and that is often the planner. The successor also gave the longest tasks out again, though they were running.

A root that is shared as tasks had no [standby](standby.md): it would have got no outputs, and so have fallen behind at once.

## The options

| | |
|---|---|
| Keep the file parsed at the rescuing gateway | It already was, to verify trees. That saves the parse, but not the rest, and another site's gateway often wins the roll call |
| A standby that is drawn by rank, as the rescuer is | Not built. A wiped machine comes back at its old rank with nothing in memory, and would take the role from a warm one |
| A second planner that waits for outputs, and so takes no thread | Not built. The simulator cannot run a solver that waits. One thread of thirty is the price |
| Areas with codes, claims and no planner | The aim, and not built yet. Prices, the forest and the watershed still live in one process |
| **The planner appoints a deputy, and sends it every output** | Kept |

The deputy runs the same presolver on one thread, follows the drafts, and posts its tasks on a board that hands nothing out. The appointment is repeated every 0.4 s, and lists who runs which long task.
After 1.5 s of silence the deputy bids for the claim, as a planner does that takes it back, and tells those helpers that their tasks are now its own.

It does not act on a roll call. That takes a planner for dead after 0.3 s, which one large tree on the protocol's thread can cause, and a deputy that took over wrongly would be aborted and lose all that it had built.

Only a job whose file takes 512 MiB to read has one, and only with eight helpers or more.

## Measured

Simulated, in one draw (`sim/src/tests/deputies.rs`): 18 peers, a parse of 10 s, four rounds of 100 tasks of 4 s, and the planner wiped every 30 s.

| | Seconds | Deaths |
|---|---|---|
| No deaths | 143 | 0 |
| No deputy | 259 | 8 |
| A deputy | 145 | 4 |

In that scene no gateway has parsed the file, since no tree comes before the end. So it flatters the deputy. Adoption of running tasks was not measured by itself.

## Keepers that parse nothing

Every keeper parsed every file, to verify its trees: 15 of 30 peers, at 1.75 GB each for a million premises. A keeper that lacks the file already took trees on the sender's word, once two sites had stored it.
Now a keeper of a large job does so too, unless it is a gateway. The planner and the gateways still verify every tree, and so does a peer that lists its edges. Nothing prunes with a tree that it has not verified.

The cost: a client that asks such a peer for the edges waits for its parse.

## What is left

- The deputy is in the planner's site. If the whole site dies, a gateway abroad starts from the last draft that crossed.
- A bookmark leaves out the rehearsals' state and the hard areas' checkpoints, so a deputy that follows one posts other windows than its planner. It finds the outputs of areas, and repeats the rehearsals since the bookmark.
- If a presolver's steps depended on outputs alone, each site could have a deputy that cuts its own tasks. Only names and outputs would then cross.
