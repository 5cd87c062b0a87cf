# One tree for one cost

## The problem

A verdict only grew, by its cost, so the keepers needed no agreement. But a planner builds from edges, and [two peers showed different optimal trees](bugs/peers-showed-different-optimal-trees.md) for good.
What is wanted is that a tree is shown only once two sites hold that very tree, and that only a cheaper one then replaces it. Among equals that is a write-once register, which is consensus.

## The options

The first four were argued on paper, and not built.

| | Why not |
|---|---|
| Order equal trees by digest | All disks converge, at no cost. But the tree of a peer that was cut off may win after another was shown and built from |
| The same, and an acknowledged tree beats any other | The flag is written after the showing. Two polls within a round trip both show theirs |
| Make every solver find one canonical optimum | No pruning could then use a tie |
| Paxos beside the register | Its promises would need their own handover, floors and recovery |
| **A race in rounds, inside the register** | Chosen |

## The design

It is Chandra's racing consensus. A verdict's **ballot** has the leading tree's digest, its round, and the latest round of any rival. That is a join-semilattice, so handovers, floors and the catalog carry it as they do a cost.
A poll writes its ballot to a quorum, and hears what each keeper has. If another tree leads, it reads again. If its own is two rounds ahead of every rival, it is chosen. Otherwise it goes to the next round. With no rival that is two writes.
A change of keepers restarts a poll whose tree is not chosen, since a write and its count must be in one quorum.

**A running job's trees can come faster than two writes.** A keeper that has gone on to a cheaper tree has no record of the dearer one's ballot, and a poll that followed each improvement might never end.
To count such a keeper as agreeing would let two overlapping polls choose rivals. So it remembers the last 32 prices' ballots in memory, and abstains beyond those (`answers/outrun.rs`).

A peer's own new find displaces only a dearer tree, so most jobs have no rival at all. A resumed job takes its predecessor's tree, but not its ballot.
An answer `without_quorum` cannot be chosen. It needs two sites that store that very tree.

## What it costs

Each tree that is shown takes one more synced write at the keepers, and one more round trip.
In the simulator, a job of one node on three sites of three ended 60 to 62 ms later than under 0.6, in each of five seeds. It took 0.21 to 0.77 s before.

[The round trips of a read](round-trips-of-a-read.md) has the cost on slow networks, for a quarter and for a batch.
