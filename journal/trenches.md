# Trenches, by the ground

**Problem.** In a file each edge was a trench, and the solver and the checker knew no more. On the ground two edges may be one trench. Release 0.6 had two rules for that: the same points between towns, and a duct within 10 m along roads.
The outside test found five ways past them, and one the other way round: a built ring that was dug again.

## Options

| Option | Outcome |
|---|---|
| **Lines that fail together, in the solver and the checker** | It is the only exact one. It was put off at first, since it changes the file, the LP, the heuristics and the certificate. [Chosen](#lines-that-fail-together) |
| Merge the lines, with a link across the trench at each end | It keeps every way through, but invents cable, such as across a hairpin, and a rule could then lower a cost. Not built |
| Lead both lines through one common edge | Routes would jump between the lines for nothing, and leave gaps in the plan. Not built |
| Sever the dearer line, as 0.6 did for ducts | Always safe. But every sharp fork would lose an arm, and every hairpin its road |
| Sever only where nothing exact is possible | Chosen at first. It [lost plans](bugs/a-line-gives-way-to-a-ring-that-it-could-pass.md) |

## The pass

It is `maps/src/limits/trenches`. Legs that run within 15 degrees of each other overlap, and a metre counts less the further apart they are. That is local, so it does not matter how lines are cut. Lines are then judged street by street, from junction to junction, in this order:

| Case | Becomes | Loses |
|---|---|---|
| The lines are in different blocks of the map | Nothing: a ring gets round each by itself | Nothing |
| A street mostly lies on one that is no dearer, or beside a surveyed duct, and has a way round | It gives way | A choice of two copies of one line |
| A street runs beside itself | Nothing, if no protected site lies between the legs. Such a site is exposed | Nothing |
| Two streets have a junction in common, and no protected site beside the shared stretch | A *neck*: both leave it by one free edge, so one route passes, and a route may still turn from one into the other | Nothing |
| The shared stretch is the only way to a protected site | The dearer gives way, and the other is a bridge | A way in by the dearer line |
| Any other | They fail together | Nothing |

Of two lines at one price, that with the longer edges gives way. With the order left to rounding, a street that was drawn twice lost the copy that its sites tapped, and was dug one and a half times.

Roads share a trench within 3.5 m. With the 10 m of a surveyed duct, every pavement and most hairpins would.

## Lines that fail together

Each such line passes a junction of its own, and `S v n` lines put those into one trench. A plan must survive the loss of all junctions of any trench. The checker has that test and one row, `Apart`.

| Choice | Why |
|---|---|
| Junctions, and not edges | Vertices already carry their roles through pieces, the condensed map and variants. Edges are named by their places |
| One trench for each pair of overlapping edges, with any third that lies beside both | A whole street as one trench would cut a site on it off from both sides at once |
| Rows are separated only on the values' support, and above a half | That misses none where the values are whole. Few trenches bind |
| Windows know of no trench, and their plans get a detour | Their contraction merges vertices |
| A cut is tested by searches from all its sides in step | The first version walked the whole map for each broken trench, and restarted its searches. Leipzig with 900 trenches had no bound after 40 s |

What each step gained, on 120 cuts with 24 sites. Each figure is one run on one thread of a busy machine.

| Fail together | Cuts with a cheaper optimum than a step before | Solving all | Aachen, 6,000 sites of which a fifth are protected, after 20 s |
|---|---|---|---|
| None | | 18 s | 5,313,232, with a bound of 5,309,125 |
| Streets with no way round | 1, by 4% | 18 s | |
| Also those that have one, and forks with sites | 5, by up to 1.3% | 17 to 19 s | 5,308,859, gap 0.06% |
| Also pavements and other lines of one street | 9, by up to 1% | 18 s | 5,303,919, gap 0.01% |

The wrong guess was that a line with a way round loses little. That way may be a short cut, which leaves out the sites on the line.
Leipzig with 77,303 protected premises has 2,800 such trenches, and 2.6 km of line give way where 44 did. Its fifth round ends after 56 s with a plan of 182.16 million, against 55 s and 182.67.

## A plan that is given back

The second import has more ways than the first: existing cable is linked to every road within 10 m, and gets drops of its own from an exchange. A way round a former bridge makes that bridge lose its exemption, and the plan must then dig.
So links and further drops to cable that an earlier plan dug in a road carry no rings. A first version closed only the links where such cable ran beside itself, and 22 of 60 cuts still dug along roads or from their exchange. With all closed, five did.
The rest had [other causes](bugs/a-built-ring-digs-at-its-exchange.md).

## Measured

By a script that cuts each plan where two of its ring's cables lie within 1.5 m of each other for 10 m. The maps are cuts of Aachen, Andorra and Lauf, with 24 sites of which half are protected. Each figure is one run.

| | 0.6 | Now |
|---|---|---|
| Plans that such a cut darkens unsaid, of the same 60 | 2 | 0 |
| The same, of 120 fresh cuts | | 0 |
| Liechtenstein with 11 protected villages, 67 km, given back | 54 km, open after 15 s | 0.27 km, proved |
| Importing Leipzig with 77,303 protected premises | 5.7 s of processor, 252 MB | 6.7 s, 337 MB |
| Its exposed sites | 3,634 | 3,724 |
