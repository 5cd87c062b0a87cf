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

On real processes: a million invented premises, 30 peers of one thread on 32 idle cores, shaped links, and a limit of 145 s. **One run each.** The builds are 7c9395d2 and be7ab5ee, so the second also has [smaller tasks](slow-links.md).

```sh
gridwise bench table.csv --local-fleet 3x10 --shaped --gap 0.01% --time-limit 145 --kills 100 --kill-every 20 --kill-busiest --wipe
```

| | Before, seven deaths | After, seven deaths | After, no death |
|---|---|---|---|
| The plan's cost at the limit, in millions | 1,773.5 | 1,761.9 | 1,761.7 |
| Its bound | None | None | None |
| Planners that went through the first round of windows | 5 | 3 | 2 |
| Busy threads | 8.0 | 13.6 | 12.0 |
| MB between sites | 437 | 239 | 217 |
| MiB at the largest peer | 2,981 | 2,883 | 2,720 |

Before, each successor began at the first bookmark and died soon after, so the job hardly moved. Now deaths cost it little. **But no round of areas ended in any run, so the target of 0.01% in 150 s was missed, with or without deaths.**
Most of the time went to rounds of windows, which left over half of the threads idle. The job was acknowledged after 15 s.

**A takeover by mistake.** With no death, the deputy took over after 28 s, just as the first large tree was offered. The likely cause is that the planner's protocol thread stood still to verify it. Both planners then logged rounds until the end. It is [fixed](bugs/a-deputy-took-over-from-a-live-planner.md).

**A wrong guess.** At first a deputy was appointed by the helpers that the presolve is told of. With 7 GiB a peer that is none, though areas are posted all the same. No deputy came, and a death cost 17 s until the last round had been replayed, on crowded cores.

## Keepers that parse nothing

Every keeper parsed every file, to verify its trees: 15 of 30 peers, at 1.75 GB each for a million premises. A keeper that lacks the file already took trees on the sender's word, once two sites had stored it.
Now a keeper of a large job does so too, unless it is a gateway. The planner and the gateways still verify every tree, and so does a peer that lists its edges. Nothing prunes with a tree that it has not verified.

The cost: a client that asks such a peer for the edges waits for its parse. [Later](large-jobs.md) the gateways stopped parsing too.

## What is left

- The deputy is in the planner's site. If the whole site dies, a gateway abroad starts from the last draft that crossed.
- A bookmark leaves out the rehearsals' state and the hard areas' checkpoints, so a deputy that follows one posts other windows than its planner. It finds the outputs of areas, and repeats the rehearsals since the bookmark.
- If a presolver's steps depended on outputs alone, each site could have a deputy that cuts its own tasks. Only names and outputs would then cross.
