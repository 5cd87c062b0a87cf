# One gate between an answer and its plan

**The problem.** In 0.6 the search gave no wrong optimum in 23,000 solves, and yet `curve` wrote a plan with 360 premises on an exchange of 200, and `plan` drew answers that `check` refused.
The table of rules was private to the peer's loader, so each other place that made or accepted a tree guessed it: the curve knew one rule, and the commands none.

**The choice.** `Atlas` and `Country` draw only a `Passed` (`maps/plan/passed.rs`). One is made by having the checker read the file and the answer, as `check` does. That holds for a solver's own answers too, in every command, route and Python call.
A curve's target is a part of a passed tree, cut back from its leaves, which breaks no rule that a curve allows.

| Option | Why not |
|---|---|
| Move the table of rules below `maps`, and ask each rule's solver | It trusts four solvers in place of one checker. Building a rule's solver takes a file's model, and repairs its start |
| Check only what comes from outside | The curve's fault came from inside. Two kinds of answer would be two paths again |
| Check within the drawing | An atlas would hold its file, and `what-if`, `curve` and a country would check one answer several times |

**What it costs.** `plan --bill` on 240,000 premises with revenues, on four busy cores, twice each:

| Form | 0.6 | With the gate |
|---|---|---|
| Pieces | 1.2 and 1.3 s, 370 MB | 1.4 s, 380 MB |
| A text of 114 MB | 1.4 and 1.7 s, 570 MB | 1.9 and 2.5 s, 730 MB |

The checker takes a file in pieces without its graph. It did not for candidate exchanges, so a country with those would have been read whole. It now does.

**What it does not see.** The checker knows nothing of the legend. The one rule that lay there, [a forced route with capacities](bugs/a-forced-route-joined-two-exchanges.md), is now in the graph. `compare` of two plans' files has no instance, and goes by their seals.
