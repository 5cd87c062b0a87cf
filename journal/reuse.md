# A variant reuses its original's windows

**Problem.** One site added to a proved Leipzig took a whole solve. The target was 5 s.

**Decision.** Probing's windows are reused, and nothing else. That is four fifths of the windows, and a tenth of the time. **The target is missed by far.**

## Windows that stay put

A [task](tasks.md) is named by its bytes, and two things changed every window's bytes when a site was added.

- Each way carried its edge's number in the whole map. No window reads that, so it is now 0.
- The windows' seeds and the far probes came from a shuffle of all vertices. Now a vertex's lot is a hash of its streets' costs, and the least lots win (`probing/draw.rs`).
  Vertices that look alike are told apart by their order, or on a grid one kind of corner would get every seed. Coordinates would do too, but many files have none.

The new draw is as good as the old. On nine city maps the kernels differ by -0.6 to +1.6%, and ten maps took 27.6 processor seconds against 28.0. Leipzig took 38.2 s against 36.9.

## Who has the outputs

These were weighed, and only the last was built.

| Option | |
|---|---|
| Send a variant to its original's planner | The protocol would have to know whose variant a job is, which only the file says. Twenty variants would want one machine |
| Flood each batch's names | Every job would pay for that at every peer |
| Keep them on disk | A new record, to save a few seconds after a restart |
| **Ask the first gateways by name** | A planner already copies every output to one, for its own rescue. It is one new message, and serves a new import of nearly the same map as well |

Other sites are asked only for tasks that have had no thread for 0.1 s. A site with enough threads makes them sooner than a slow link brings them.
Nothing waits for an answer, so a few tasks are begun in vain.

The planner's checker replays every window's edits, whoever found them. An unverified job has no such check, and an output's author may have been revoked since, so it reuses none.
An output belongs to the first job that had it, and goes when that is forgotten or fails.

## Measured

Single runs of a build with assertions, verified, on a shared machine. Peers have one thread each, and six shared four cores. Times are in seconds, and the whole is `submit --wait`'s.

| `leipzig-drops` | Of 231 windows, run | Their work | The planner's time in them | The whole |
|---|---|---|---|---|
| Three peers of one site: the original | 233 | 9.6 | 3.6 | 30.6 |
| A site added in the centre | 45 | 1.9 | 0.6 | 28.2 |
| One in the north-west | 41 | 1.9 | 0.5 | 26.7 |
| The first again, with `--start` | 36 | 1.3 | 0.3 | 26.9 |
| Three shaped sites of two: the original | 243 | 12.2 | 3.7 | 33.3 |
| A site added in the centre | 25 | 0.5 | 0.4 | 28.0 |

A variant of `leipzig-revenue` ran 46 of 201. The counts include tasks that ended before their reused output came, which is why one variant has both 25 and 45.
Why the repeat with `--start` ran as many as 36 was not looked into.

The simulator plans a variant at each of nine peers, and catches two planted flaws: a name that omits an input, and outputs that outlive `forget` (`sim/src/tests/reuse.rs`).

## What is left

- **The LP is 24 of a variant's 28 s**, and the original's tree as a start hardly shortens it. Its [saved rows](saved-roots.md) name arcs by their rank in the reduced graph, and hold only for that graph.
  A variant's kernel has other numbers, and its sites are made anew from clauses. So a warm start needs names for vertices that last through probing and the reductions, and a root that is kept after the proof.
  Neither was built. A restored LP also needs two or three rounds and all of its endgame again, so that alone is unlikely to give 5 s.
- `solve`, `what-if --solve` and a fleet of one peer post no windows, and so reuse none.
- A gateway keeps 32 MiB of a job's outputs and 256 MiB in all, and loses them when it restarts.
