# Trenches, by the ground

**Problem.** In a file each edge is a trench, and the solver and the checker know no more. On the ground two edges may be one trench. Release 0.6 had two rules for that: the same points between towns, and a duct within 10 m along roads.
The outside test found five ways past them, and one the other way round: a built ring that was dug again.

## Options

| Option | Outcome |
|---|---|
| Groups of edges that fail together, in the solver and the checker | It is the only exact one. It changes the file, the rows of the LP, every heuristic and the certificate. Not built |
| Merge the lines, with a link across the trench at each end | It keeps every way through, but invents cable, such as across a hairpin, and a rule could then lower a cost. Not built |
| Lead both lines through one common edge | Routes would jump between the lines for nothing, and leave gaps in the plan. Not built |
| Sever the dearer line, as 0.6 did for ducts | Always safe. But every sharp fork would lose an arm, and every hairpin its road |
| **Sever only where nothing exact is possible** | Chosen |

## The pass

It is `maps/src/limits/trenches`. Legs that run within 15 degrees of each other overlap, and a metre counts less the further apart they are. That is local, so it does not matter how lines are cut. Lines are then judged street by street, from junction to junction, in this order:

| Case | Becomes | Loses |
|---|---|---|
| The lines are in different blocks of the map | Nothing: a ring gets round each by itself | Nothing |
| A street mostly runs beside one that is no dearer, and has a way round | It gives way | A choice of two lines in one street |
| A street runs beside itself | Nothing, if no protected site lies between the legs. Such a site is exposed | Nothing |
| Two streets have a junction in common | A *neck*: both leave it by one free edge, so one route passes, and a route may still turn from one into the other | Nothing |
| Any other | One gives way, and first one that has a way round | [Plans that would have used it safely](bugs/a-line-gives-way-to-a-ring-that-it-could-pass.md) |

Of two lines at one price, that with the longer edges gives way. With the order left to rounding, a street that was drawn twice lost the copy that its sites tapped, and was dug one and a half times.

Roads share a trench within 3.5 m. With the 10 m of a surveyed duct, every pavement and most hairpins would.

## A plan that is given back

The second import has more ways than the first: existing cable is linked to every road within 10 m, and gets drops of its own from an exchange. A way round a former bridge makes that bridge lose its exemption, and the plan must then dig.
So links and further drops to cable that an earlier plan dug in a road carry no rings. A first version closed only the links where such cable ran beside itself, and 22 of 60 cuts still dug along roads or from their exchange. With all closed, five did.

## Measured

By a script that cuts each plan where two of its ring's cables lie within 1.5 m of each other for 10 m. The maps are cuts of Aachen, Andorra and Lauf, with 24 sites of which half are protected. Each figure is one run.

| | 0.6 | Now |
|---|---|---|
| Plans that such a cut darkens unsaid, of the same 60 | 2 | 0 |
| The same, of 120 fresh cuts | | 0 |
| Liechtenstein with 11 protected villages, 67 km, given back | 54 km, open after 15 s | 0.27 km, proved |
| Importing Leipzig with 77,303 protected premises | 5.7 s of processor, 252 MB | 6.7 s, 337 MB |
| Its exposed sites | 3,634 | 3,724 |
