# Racers and challengers go, and one standby stays

**The problem.** [Nine racers and a challenger](chain.md) came before tasks. On 30 peers they burnt 400 processor seconds beside a planner's 70. With `improve` they made three kinds of spare work, which every rule of the scheduler had to know of.

## What each still bought

Processor seconds of `solve --threads 1`, verified, in single runs on a shared machine, just before the deletion.

| | With a challenger | Without |
|---|---|---|
| track2-124, four seeds | 1.1 to 1.3 | 1.1 to 1.2 |
| i640-215, i320-341, i640-321 | 17.5, 9.2, 12.6 | 13.6, 9.8, 10.6 |
| hc7p, i640-342, cc6-3p: thousands of nodes in 40 s, none proved | 173, 21.3, 1.5 | 350, 23.3, 1.7 |

**The challenger bought nothing here.** It was built for track2-124, which presolve now proves at the root, and [an ablation of 250 files](search-ablation.md#restarts-exploring-and-sides) had shown no gain elsewhere.
A search with a weak bound is still rescued by the trials of other bounds, which the name `challenger` now switches. No search of over 40 s was compared.

| Seeds 0 to 4 | Mean | The best of two, on average | The best of five |
|---|---|---|---|
| fnl4461fst | 17.4 | 15.6 | 13.9 |
| rt04 | 14.3 | 12.7 | 10.4 |
| track2-198 | 10.2 | 8.9 | 7.1 |
| lin36, from 2.4 to 28.7 | 14.0 | 6.2 | 2.4 |

**Racers bought luck**, and a second seed has about half of what five have. They also hid a planner's death, and were all that helped against a slow one.

## The options

| | |
|---|---|
| Nothing but drafts and rescue | Built first. `presolve_does_not_begin_again_when_its_peer_dies` took 11.0 s where it allows 9.1. Roll calls slow down to 2.5 s as a fleet stays idle, which the racers had hidden |
| That, with roll calls that stay quick while only presolves run | Kept. It took 9.7 s: 0.4 to notice, and a whole slice. A slow planner is not helped at all |
| Move a presolve whose drafts come late | Not built. A large map on a sound machine looks the same |
| **One standby** | The test passes unchanged. To the scheduler it is a worker that has been dismissed, so no other rule knows of it, and it has no message of its own |

A quick roll call is wrong more often, and an overtaken planner used to go on as a racer. Now it takes its claim back, once for each draft.

| Simulated: a presolve of 60 s, with a draft every 2.5 s. Seconds lost if its planner dies or pauses | After 2 s | After 9 s | After 51 s |
|---|---|---|---|
| No standby | 2.9 | 2.6 | 1.8 |
| One | 2.9 | 0.3 | 0.3 |

On four real one-thread peers, in one run each, fnl4461fst and rt04 took 19.3 and 9.4 s with racers, and 16.7 and 10.4 s with a standby. The processor seconds of both fell from 109 to 48.

`improve` ran heuristics on idle threads for a plan's first seconds. It [made small peers run short](bugs/many-small-peers-try-a-large-job.md), and went without being measured by itself.

## What is left

- With no idle machine, or within 30 s of a batch of tasks, there is no standby. A death then costs the time since the last draft, which [was up to 38 s](saved-roots.md) on one thread, and a slow planner stays slow.
- A presolve that makes no draft gets none either.
- `Presolver::follow` still weighs rival drafts piece by piece, as nine racers needed. It could be much simpler.

## An earlier standby, for luck

On two threads `aachen-reach100` took 2.6 to 3.5 billion units of work on eight seeds, and 10.0 on a ninth. There the endgame began with a tree that was 0.09% too dear, and a merge of two places' searches then took the gap from 85,000 to 219,000.
A second seed that shares its trees would cure that, but a standby begins only 7 to 10 s in. The commit "Try a standby from 1.5 s on, with no draft" starts it sooner, and passed the 149 tests of the simulator that bear on it.

**It was taken back, with no gain measured.** With the endgame's later changes the worst of twelve seeds took 5.0. And since [leaves are tasks](leaves-as-tasks.md), a standby on two real peers was ended by them up to four times in a job.
