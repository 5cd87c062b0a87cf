# A rejected step costs that step

**Problem.** `stalls/hubs-57` ended `failed`, with its optimum in hand, and so did 0.7% of graphs like it. The solver was right and the
checker sound. The star bound states its witness as `Parents` when it can, since that is checked twenty times faster, and as a dual
while an edge between terminals is worth using. A dual's exclusions were kept only as closed arcs, which `Parents` never reads. So a
search that went from one kind to the other lost them. The checker now also learns that a vertex with no open arc in is excluded.

That mends one such gap, and there will be others. Each used to fail the job, although any other technique would have proved it.

**Decision.** A local reduction is left out. Other work is done again without the technique that took the step.

| The rejected step | What is done again | Without the technique |
|---|---|---|
| A node of the shared search (`branch/redo.rs`) | That node. All that the checker has passed stays | That node's subtree |
| A bound or a program that closes or prunes a piece | That race. It is checked on a copy, before the piece changes | That piece, and its blocks |
| A local reduction, or a listing | Nothing. The pass goes on without that step | |
| A step that keeps the checker's books, such as a renumbering or a split | Its part of the last draft | That part |

If the same work is rejected with nothing left to switch off, the job fails as before.

**Local reductions** change the solver's graph and the checker's together, a million times a second. At first a rejected one also restarted its part. We feared that each reduction
would need a rarely run branch to cope with a refusal, and a copy of both graphs before each pass would cost about as much as the pass. Neither is needed. The few primitives of
`Network` ask the checker first, and its rules check before they change anything. A later step that counted on the missing one is simply rejected too.

**A rejection is still a bug.** Presolve on several threads is not repeatable, so the warning names a file with the very graph, beside
the reason and the techniques that were off. A build with assertions fails instead, so no test can pass over one. Tests plant bugs in
two reductions, a bound and a program (`reduce/flaws.rs`), and in a search, and hold the answers against brute force.
