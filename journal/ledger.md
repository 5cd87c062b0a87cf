# What the ledger holds

**Problem.** Plain tables of finished codes would grow to hundreds of millions of entries. We also need a
valid lower bound, a share done and a way to choose between two splits of one node, and did not want three more
structures to gossip.

**Decision.** One trie. Finished siblings collapse, so its size follows the workers' paths. Two small additions:

- An open node carries its bound. The fleet's lower bound is then the weakest open leaf, with no extra protocol.
- A finished node carries the size of the subtree that proved it. The root's count is the size of the proof,
  which on the synthetic tree must equal the known size exactly. The history checker tests that on every run.

**Rival splits.** Two runs of a node may branch on different vertices. Options, weighed on paper:

| Rule | Why not, or why |
|---|---|
| Keep the lowest variable only | An old disk with a rival root split would throw away a 30-hour search |
| Prefer the larger tree weight | A fresh split whose easy child closed at once has weight 0.5, and beats hours of work at 0.3 |
| Prefer more nodes | Each of two peers sees its own count fresh and the other's stale, so both can lead for ever |
| **Prefer more nodes by order of magnitude, then the lower variable** | Chosen. Stale counts almost always fall in the same bucket |

The same rule picks between two plans of one job. A wrong first version ranked rivals at every lookup, which walks
the whole trie when the rivals are at the root. They are now ranked once, when merged.

**Tasks are leaves.** A worker never follows a recorded split itself. A rescued subtree is expanded into the open
leaves that the ledger has under it, and each is an ordinary task. So the walk has no knowledge of the ledger, and
rule 1's "follow the recorded split" is one function (`Queue::pop`).

**Depth.** Nothing deeper than 1,024 decisions is published or given away. That bounds every recursion, including
the decoder's.
