# Reach and revenue in an import

*The transformations below are superseded: groups and prizes are now [roles in one graph](prizes.md).*

**Problem.** A planner wants "any cable within 200 m serves this site", and "serve it only if it pays". These are the group and the
prize-collecting Steiner problems. An import has to say them in a file.

## Transformed, or openly

Release 0.2 transformed both into a plain problem (Duin and Volgenant 1987), once in `import` and once more in Python. A site's edges carried a *toll*
that made it a leaf, and a revenue was one more edge, to a hub. No proof rule had to change, which was the attraction. That version is in commit 9f46713.

But the solver then had to search for what the import had known, and the hub made everything near everything. Of 46 requests with a reach or a revenue on real cities,
21 were unproved after 120 s. So the file now [states its prizes, groups and roots](../docs/reference/format.md), and both transformations are gone from here.

One optimum changed. A site that must be served now gets its drop even if it is alone, where the plain problem laid nothing. Thirteen requests on three cities
were solved in both forms, and cost the same to the cent.

## Which vertices a site's group has

Reach is continuous: a cable should stop where it enters the circle, and not at the next junction. So roads are cut at each rim. A plan that is
partly outside a circle passes its rim, so only the rim's vertices need edges. The trouble is a plan that lies wholly inside.

| Every plan has | So the vertices inside are needed |
|---|---|
| An exchange in each of its trees | For sites near an exchange |
| Two sites that must be served | For sites near both, which is usually none |
| Nothing certain | At first, for every site. The rims of all its neighbours lie inside a circle, so this was ten times the edges |

In the last case a plan inside one circle gains at most the revenue within twice the reach. So the import finds any plan, from a tree of shortest paths pruned to
its best part, and leaves out the inside of each circle that cannot gain as much. That loses no optimum, and it took out nearly every such edge:

| Edges, with a reach of 50 m and no site that must be served | Before | Now |
|---|---|---|
| Aachen | 886,457 | 100,556 |
| Andorra | 265,375 | 70,610 |
| Lauf | 551,317 | 70,241 |

A forced or banned route can make a tiny plan the best again, so [what-if](what-if.md) runs the same step after its change (`roads/insides.rs`).

## Evidence

`crates/maps/tests/imports/optima.rs` puts a node on every 25 cm of 600 small towns, and runs Dreyfus and Wagner's program over every set of sites. It knows
nothing of rims or groups, and agrees on all of them to within its step. In a third of them no site must be served.
