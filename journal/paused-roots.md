# A draft carries the root itself

**Problem.** [A saved LP was a hint](saved-roots.md), with every arc alive again. A mesh lost most of its cuts that way, so it was not saved. Nor were zero-half cuts or the endgame, which rest on what
was ruled out. [Frequent deaths then kept a map from ending](bugs/deaths-keep-a-map-from-ending.md).

**Decision.** A draft holds the root as it stands: the dead arcs, every row with its parts, the sweeps' clock, the record of convergence, and the endgame with its searches (`lp/cut_lp/resuming.rs`).
A piece that is made from a draft keeps its edges' numbers, so nothing is renamed. That leaves the proof of the dead arcs.

| Option | |
|---|---|
| Revive them, as the hint does | Loses the meshes and the endgame. It stays for the workers of a shared search, who may believe nothing (rule 4) |
| Delete the dead edges before each draft | Half-dead edges remain, and the LP would have to be carried to another graph. Not built |
| Save the duals that ruled them out | Millions of numbers each, and a verified run has already dropped the early ones. **Kept for certificates**, which need them anyway |
| **Save what the checker knows after them** | A bit for each arc, and two for each vertex (`proof/search/root.rs`). **Kept for verified runs.** It is the checker's word, as the draft's receipts are, and no certificate can hold it |

A hash seals it to the graph, the settings and the release, and it is taken only with a tree as good as its own (`schedule/paused.rs`). Anything else is ignored, such as a root with any one bit flipped, so no format changed.

**When.** A draft used to wait for 400 units of work a byte, with no limit. A process that died sooner left nothing, however often it was tried.
Now each presolve saves after about a second's work, and the pause doubles up to the old one, or to 20 s of work at most.

**What it costs.** A draft of `leipzig-drops` has 11 to 15 MB, and one of the mesh in the bug's page 9 to 12 MB, where it had 2.

**What is not saved.** One run of gradient steps, one pass of an endgame, the search for trees after one round, one reduction, a dynamic program, a short search below the root, and the checker's replay of probing.
A life must outlast reading the file and the draft, one of those, and the write. [That is open](bugs/one-long-step-begins-again.md).
