# Trying to break the checker after it was made faster

**Problem.** Between 2ca4e9a7 and 6e063650 the checker got no new rule, but new code for several: cases that are undone from a journal, components that are paired by traces, a narrower receipt for a window, two shortcuts in a dual, and lean tolls.
Its tests drew graphs and witnesses too small to reach much of that.

**By reading.** A reviewer who wrote none of it found no false bound.

| Change | Why it holds |
|---|---|
| Cases | A side sees the arcs that were open before any case, so it may charge closed ones. Their costs are thrown away at its end |
| `any_lengths` | It gives up at any open arc that ends beyond a third of the slack, and not only at those of its own tree |
| A floor's last dual | Its bound never rested on what it rules out, and its search is dropped |
| Traces | Vertices share bits, which only adds partners. Terminals never do: past 32 they get none |
| A window's receipt | Labels see the added edges only through the ways that it names. It leaves out their total, which can pass the limit on costs, but no label holds that total |
| Lean tolls | A second edge at a leaf costs at least `D` more, even where it spares the hub's own edge, and `D` is more than the simplest plan |
| Tiles | The last turn waits for all checks. It then goes through `Keep`, which lists again any window whose receipt is not right. Before that, only trees leave |

**By search.** Nothing was found either. 36 flaws were then planted, one at a time. "Before" counts only the older tests of the same rule in the checker's crate.

| In | Planted | Caught before | Now | The new test |
|---|---|---|---|---|
| Cases | 11 | 9 | 11 | Grows a dual to depth 16, and holds it to sides that copy everything, and to every tree |
| The two shortcuts | 5 | 3 | 5 | Holds each to the long way |
| The listing | 7 | 2 | 6 | Has regions with more vertices and terminals than bits, and searches that turn to their heap |
| Receipts | 7 | 2 | 7 | Changes one thing under a receipt, and lists the window again |
| Lean tolls | 4 | no test there | 3 | Has brute force on the plain graph, for its optimum and for its leaves |
| Tiles | 2 | not run | 2 | Spoils guesses so slightly that their trials end with a wrong optimum |

Two are not caught. One drops a pair whose subtree only ties with its limit. The other gives sites and hub the same lean toll. No graph was found on which either loses an optimum.

**Against 0.3.** A certificate states its work with a margin of 2, and the listing now counts work differently. On 2,634 random windows both releases gave the same verdict, and the new work was at most 1.21 times the old.
Windows that took over 0.15 s were left out. Four certificates that 0.3 wrote for country maps still pass.

**Lean against ample.** A stray dear edge makes any map's tolls lean. 893 random maps with prizes kept their optima so, checked and unchecked. A real town showed that [rooting was lost](bugs/lean-tolls-lose-the-rooting.md).

**Wrong guesses.** Random requests missed even a toll of half of `D`. It took one street that a group would bridge for nothing.
And a graph built to crowd 42 terminals into one region kept over half of its edges, so it was given up for a test of the traces by themselves.

**Tolls by the radius.** 3,657 maps of up to 9 vertices, with islands, groups, prizes, up to two roots and costs of about 2^50 to 2^56, got 40 dear spurs each to make their tolls lean.
2,826 were solved to brute force's optimum, with certificates that pass. The other 831 were refused as a cost overflow. No certificate was forged, and the kernel's toll was only argued.

**A rival that seemed to win.** On andorra-revenue SCIP-Jack seemed to prove 5,919,010, against our 7,637,459.66. The guess was lost precision, but the conversion was at fault.
Its tree is one group with no edge, which pays no toll and still collects its raised prize: 8,887,607 in prizes, less 20,000, less a toll of 2,948,597. On the map it costs 8,887,607.
