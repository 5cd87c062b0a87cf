# Blind duals against every tree

**Problem.** A dual gained two rules: a layer may leave out the points along a street, and a dual may hold cases. The solver's own duals show that a rule passes true bounds. They cannot show that it refuses false ones.

## Why the rules hold

**Streets.** Follow the tree's path from the root to a layer's sink. Its charges so far are at least the highest potential so far, less the root's. That stays true if an arc climbs from *any* vertex that the path has passed. So all rests on the vertex behind having been passed.

- A point has two neighbours that may lead into it, so a path that leaves by one has entered by the other. No path enters it from a leaf, unless that is the root, which counts as a neighbour.
- The root is no point. A terminal may be one, since no path starts there.
- An arc from a point to a leaf may follow either direction, and climbs from the point itself.
- A ring with one junction has that at both ends. A ring with none is no street, and is charged as before.
- A piece has no parallel edges. An edge that is ruled out can only make more points, and no tree in question has it. Prizes and groups are leaves by then.

**Cases.** Every charge keeps one thing true: each tree costs at least the bound plus the reduced costs of its arcs, whatever their signs. Each side keeps it for its own trees, so the lesser of each term keeps it for all. An arc that a side has closed is in none of its trees. Only the outer tolls make the costs nonnegative, and only they say what a vertex's absence gains. A side's inequalities are forgotten. Taking the lesser adds nothing up, so the numbers grow no faster than in one long dual. Each side pays for a pass, and 8 levels hold 8 copies of the node.

That argument assumes that each charge checks its own conditions. [The table did not](bugs/a-table-within-a-case-was-not-checked.md).

**Checks beside the solver.** Receipts leave a derivation only by `conclude` and `conclude_inner`, which wait for the lemma. Bounds leave only by `bound`, which reads the outline first and then asks whether a check is running or has failed. The check is registered before its piece is posted, so no bound slips between the two. A check that panics passes the panic on, and one is stopped only when its derivation is gone. This was read, and no fault was found.

## The test

`proof/src/search/tests.rs` draws graphs of up to 8 vertices, and duals with every field, within cases too. A blind dual seldom comes near the optimum, so comparing its bound says little. The test asks the inequality above of each tree below the target, and that none loses an arc or is made to have a vertex.

Fourteen changes were planted in the two rules, one at a time.

| Change | First seed that fails |
|---|---|
| The root may be a point; a root that is a leaf is no neighbour | 36; 5 |
| The vertex behind may lie on the street before; or after | 202; 542 |
| An arc to a leaf follows one direction | 8 |
| A listed tail is passed over | None: it is sound, as argued above |
| Both sides require the vertex; both close it | 19; 0 |
| The last side's bound counts; or its reduced costs | 0; 115 |
| A side's inequalities stay | 126 |
| A side's toll is on an optional vertex; or on the root | 12; 309 |
| A side has a table | 15 |

With none planted, 20,000 seeds of 20 duals pass in 7 s. The test keeps 6,000.

**Not closed.** A dual may name one vertex in many tolls, and each visits all its arcs. That is the old [length times size](bugs/checking-takes-length-times-size.md), and cases make it no worse.
