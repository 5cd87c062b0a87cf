# Lifting a rule

## The problem

A variant is made from an instance alone. It lifts the rules, makes its change and imposes them again. In 0.6 a rule deleted drops and parallel routes, and the file's sections were the only record of
who is protected and what an exchange may hold. So a variant began from what was left. Nine reproducers showed it, such as a ban that was "proved" to leave no plan where one of 1,146 exists.

## The design

- **No rule deletes an edge.** It may end one at a stand-in for its vertex, or add a free one (`limits/edits.rs`). The legend lists each, and one function undoes them all and takes the stand-ins away.
- **A typed record keeps what the sections cannot say** (`model/stated.rs`): `--protect all`, the terms of towns that are left out for now, and whether the rule was written by hand. An instance with no such rule has none, and keeps its bytes.
- **The rest is derived** at each change: who is exposed or too far, which built customers stay, and what is left of each capacity.

| Option | Why it lost |
|---|---|
| Keep the deleted edges in the legend | The legend names edges by their places, so each needs its stretch, its bends and its place back. A severed edge keeps all three, and ducts were severed already |
| Record all terms, and write the sections from that | It would silently undo an edit of a section by hand |
| Import again for every variant | Only an import of roads has a recipe, and it is lost with the first ban |
| Refuse every variant of a file of 0.6 | Most lost nothing. Only the changes that rest on a term which it may lack are refused |

## The laws

`maps/tests/imports/laws/rules.rs` draws maps for each rule and each allowed pair, along roads and between towns. An empty change gives the same graph, byte for byte. A variant costs what an import with its change does.
No ban or forced route is a proved saving. A plan that is given back costs nothing more. No later quarter overfills an exchange.

They found three bugs that no reproducer had: [a route that was too far](bugs/a-route-that-was-too-far-is-dug-again.md), [a mast that is won twice](bugs/built-towns-are-won-again.md) and [a town that a cable only passed](bugs/a-built-cable-meets-a-town-that-it-passed.md).

On real roads [a built ring still dug](bugs/a-built-ring-digs-at-its-exchange.md). One case costs more, and rightly. With `--too-far leave`, a drop to the built cable may bring a site within the limit, and it must then be served.
