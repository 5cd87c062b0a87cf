# A lower bound that moves, and a gap that prunes

**Problem.** A depth-first search leaves its largest subtrees for last, so the job's bound is that of a node near the root until
the end. cc3-11p's stood still from 45 s to 720 s. `--gap` only watched that bound, so it stopped a job hardly sooner than the proof did.

## Raising the bound

| Option | |
|---|---|
| Some workers search best first | The work counts towards the proof. But each such node opens two leaves, so the ledger grows with the work, and soon outgrows memory and the slow links |
| Ramp up breadth first | The bound rises once, to the depth that the fleet's size gives |
| **Iterative deepening beside the search** (`search/outlook/deepening.rs`) | An open leaf is searched as if a tree a little above the bound were known. Only the leaf's new bound is kept. The ledger does not grow, and nothing is claimed |

Only the last was built. It is given 1% of the workers' time, all of which is lost to the proof. The bound rises with the logarithm of that time, so
more would buy little. A step is a twelfth of the gap, and is halved when a leaf takes more nodes than all before it.

## A bound that never falls

On 912 peers, 6 to 9% of reads showed a lower bound below an earlier one. Each peer showed what its own ledgers said, and those are up to three beats apart.
After a blackout in presolve it fell to 0, since no record held it.

| Option | |
|---|---|
| Each peer remembers the highest that it has heard | Mends one peer's reads, and not two peers' |
| The client sends the bound that it has seen | Mends one client's reads. A page that is opened anew still sees less |
| **The bound is part of the verdict** | Polls and handovers then keep it as they keep the tree, by the same argument. A read of a job whose bound has moved costs the keepers a sync |

A bound needs no file to be verified against, so it travels in the verdict's mark, and a poll sends no tree for its sake.

## Pruning at a gap

A job with a gap prunes at a cutoff below its best tree. Codes travel with the cutoff that they rest on, as they did with the tree's cost, so rule 2 is
unchanged. On disk they are stored as open, with that cutoff for a bound. A job that is resumed with a smaller gap therefore searches them again, and one with
the same gap closes them at once. The simulator catches both mistakes: storing them as finished, and taking such a search for a proof.

## Measured

Real, one thread, one run each on a loaded machine, without verifying: 757f38c, against the commit "Stratify probes by their gap too". The two maps are 6,000 towns with hard districts of 700.

| | Gap asked | Before | After |
|---|---|---|---|
| bip42p | 0.5% | The whole proof, 76,535 nodes | 2,601 nodes |
| i640-345 | 0.2% | Still 0.66% after 80,000 nodes | 3,133 nodes |
| A `lease` map | 0.1% | Still 0.35% after 525,000 nodes | 156,000 nodes |
| An `entangled` map | 0.05% | Still 0.16% after 527,000 nodes | 74,000 nodes |
| cc3-11p's bound after 200 s, under a tree of 15,582 | none | 15,488 | 15,515 |

**It can still stand still.** Under the flow bound, whose nodes are dear, the bounds of cc11-2p, cc12-2p and cc12-2u did not move in 8 minutes on 6 to 18 threads.
Probably 1% of that is too little to raise every leaf by one step.

The price of a gap is the tree: bip42p stopped with one 0.13% dearer than the optimum, and i640-345 with one 0.01% dearer.
