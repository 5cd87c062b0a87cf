# A root outlives its process

Drafts now carry [the root itself](paused-roots.md). The hint below serves a plan's workers, and the drafts that 0.4 wrote.

**Problem.** A draft held only what presolve had removed, so a death or `--resume` began the LP again. On a real map that can be all of the job.
And when a root was handed to the shared search, every worker solved it again.

**Decision.** The LP's rows, duals and values go into the draft, after about five seconds of a quiet core's work, and into the plan (`lp/saved.rs`). They travel
in the bytes that hold the scheduler's forecasts, which an older release ignores. So no format changed, and the protocol has no new message.

The difficulty is that a saved cut is no longer a cut. It has lost the arcs that the bound had ruled out, and the proof of that is gone with the process.

| Option | |
|---|---|
| Save the proofs too | Each is a dual of millions of numbers. Not built |
| Save each sink's potential, as the checker gets it | Valid whatever was ruled out, but a wide moat lists most of the graph. Not built |
| **Save the cuts, and work out the potentials again on reading** | As small as the rows. The cuts round the levels of *any* potential are valid, so a damaged or stale hint can only cost time |

Zero-half cuts are not saved, since each is a tree of sums over rows that no longer hold. A cut that was found after some arcs had died leaks through them, and loses its dual.

A root that is handed over with its LP is no longer pruned first, since the hint is tied to its graph, and the LP rules the same arcs out again.

## Which arcs to save

The figure is how far the LP's value is below the best tree in the first round after it is restored, and then the rounds until it is back within 0.1%.
These are single runs, saved late in the root, when a fifth and a twentieth of the edges had been ruled out.

| | `lauf-reach100` | `drops-moderate` |
|---|---|---|
| The cuts as they are, with each dual lowered until no revived arc is overpaid | 67%, 7 rounds | 3.2%, 4 rounds |
| **Each cut with the arcs that it had when it was found** | 2.5%, 3 rounds | 0.3%, 2 rounds |

We had expected the first to lose little. But a moat crosses a dead street gradually, and once those arcs are dropped, all its cuts pile up on the first.

So a death costs the time since the last draft, and two or three rounds. These are CPU seconds of one thread at cf49436, from `kill -9` and `--resume` until the LP's gap was back within 5%.

| | Killed after | Its last draft | Back after |
|---|---|---|---|
| `aachen-reach200` | 35 s | 30 s | 12 to 13 s, of which 5.5 s to read the file and restore the LP |
| `drops-demanding` | 70 s | 32 s | 37.5 s |

On three real peers a kill of `aachen-reach200`'s holder cost next to nothing, since both racers kept their LPs.

The two resumed runs miss the target of 10 s. A draft must have 400 units of work behind each byte, since every peer gets a copy, and these are of 5 and 15 MB. `optional-demanding`'s is 27 MB.
Sending a saved LP only to the peer that would rescue it would lift that limit, and was not built. The search below a root that presolve runs itself is not saved.
