# Where drawn routes meet

**The problem.** `import` took each line for one route between its two ends. Real roads mostly meet in mid-line, so it
proved the optimum of a poorer network than the planner's, and said nothing. One plan was 27% too dear.

Refusing such files would be right too, but it would refuse nearly every road layer. So `maps/src/join/` joins them.
[The reference](../docs/reference/network.md#between-towns) has the rules.

## Checked on real roads

Three OpenStreetMap extracts, with about 40 towns on road vertices, and a metre costing 1. The reference is a graph built
apart, in Python, with an edge for every segment. Each figure is a proved optimum.

| | Liechtenstein | North Bayreuth | Coquimbo |
|---|---|---|---|
| Lines; segments | 4,660; 56,014 | 2,056; 14,962 | 19,846; 35,288 |
| Reference | 84,622.3 | 51,613.0 | 85,352.1 |
| Ends only, as before, with every end listed as a town | infeasible | infeasible | infeasible |
| Joined, and every loose end within 50 m of a town drawn to it | 84,351.5 | 51,338.2 | 85,287.8 |
| **Joined, and no end drawn to a town among dead ends** | **84,622.4** | **51,613.0** | **85,352.1** |
| Crossings left apart | 49 | 41 | 60 |

What is left is the rounding of each line's stated cost to the centimetre.

**The first version was too cheap.** It kept the old rule that an end within 50 m of a town means that town. That suits
routes drawn by hand, but among roads it turns a nearby cul-de-sac into a free short cut. Dropping the rule would break
files that worked. Those never have an end far from every town, since that was an error, so such an end tells the two kinds apart.

**Crossings are not joined.** In OpenStreetMap, roads that meet share a vertex, and the rest are bridges and tunnels.
A file cannot tell us that it follows this custom, so crossings are counted and named in the plan.

**Costs.** A line's cost is shared out by length. Only the running total is rounded, so the pieces add up to the stated cost.
Three more decimal places keep a cost of 1 from falling on one piece.

## Hostile files

An R-tree is quadratic on long lines whose boxes overlap, and n lines on top of one another, cut by n towns, make n² pieces.
So the tree's visits and the cuts each have an allowance that is linear in the file. Beyond it the file is refused, with
the place. The search for crossings only stops, and says so. A sweep line would spare the visits, but not the pieces, and was not built.

| File, on one core with assertions on | Outcome | Seconds | MB |
|---|---|---|---|
| Liechtenstein | Imported | 0.1 | 27 |
| A grid of a million segments | Imported | 5.1 | 277 |
| One line of 1.4 million segments among 45 points, 8 MB | Imported | 4.7 | 378 |
| 80,000 long lines at random, 9 MB | Refused | 1.8 | 89 |
| 80,000 equal lines through 80,000 towns | Refused | 0.6 | 143 |
| 80,000 lines within 11 m | Refused | 5.3 | 96 |
