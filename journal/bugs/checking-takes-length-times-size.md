# A certificate can take the checker its length times the graph's size

Class 5. Cannot be fixed.

**Seen.** A step of 16 bytes may ask for a pass over the whole graph, and one of five for a pass over a hub.

**Cause.** The checker makes every elimination itself, so a dual of a few bytes is worth a pass. Honest proofs have that form. Release 0.2 proved a 5-cube with a dear grid beside it, by dual ascent alone and without presolve:

| Edges | Nodes | Bytes of the certificate | Seconds to check |
|---|---|---|---|
| 262 | 115 | 3,981 | 0.006 |
| 19,882 | 115 | 3,981 | 0.05 |
| 199,162 | 115 | 3,981 | 0.47 |

**Why not.** A checker could refuse such a certificate, or take less than a pass for each node.

- *Refusing.* The bytes of a node do not grow with the grid, and a harder core gives as many nodes as one likes. So any allowance of work that is in proportion to the certificate plus the file refuses an honest proof. One that is loose enough for them is the product again.
- *Less than a pass.* A few assumptions and an empty dual refute a node just if its excluded vertices part two terminals, and the certificate need not say where. That is connectivity under switched vertices, and a list of such questions tells whether a graph has a triangle.
  No way is known to do that in about linear time, though none has been proved impossible. Remembering the last pass helps only against a forger who repeats one step.

A format in which a node lists what it has deduced would be linear. But it would be as long as the passes are, and the certificates of 0.2 must still pass.

**What bounds it.** One pass over the graph for each 4 bytes, and a few over one vertex's edges or clauses for each byte. Memory is [in proportion](../small-certificates.md). [Folds](folds-copy-a-wide-clause.md) exceed both, and this argument does not excuse them. `check` runs only on the machine of whoever asks for it, and a signal stops it. No peer checks a stranger's certificate.

**Test.** `a_pass_over_a_large_graph_takes_more_bytes_than_one_over_a_small` in `proof/tests/bombs.rs`, which is expected to fail.

**Cost.** None.
