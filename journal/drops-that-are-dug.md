# Drops that somebody would dig

Release 0.3 took every site for a point with drops of its own. Four small maps showed what is wrong with that: 24 flats at one point paid for
24 trenches, a hall 5 m from the street got a drop of 105 m, a drop crossed a forbidden motorway at the plain price, and 1 m missing from a duct
cost 80,000. The constraint on every fix was the solver's: a site must stay one vertex with about three edges. Only the chosen designs were built.
The others were turned down on paper, for the reasons given.

## Sites at one place

| Option | |
|---|---|
| A hub with the drops, and a free edge to each flat | The hub is no group, so cable could pass through the house. Groups cannot be neighbours |
| **One vertex, with the sum of the prizes** | Exact, since serving one flat serves all for nothing. The instance gets smaller |

The vertex is required if any of its sites is, and a root if one is an exchange. The legend still lists each site, now with a shared number.
The trap: a variant's plan read each site's revenue back from the graph, which gave every flat the whole house's. Shared vertices are now read from the legend.
"One place" is the same centimetre and the same outline. A radius would need clusters, and a choice of where the trench ends.

## Walls

| Option | |
|---|---|
| Move the site to its nearest wall | Wrong for the second and third road, which face other walls |
| A vertex for each drop's end | Three more vertices and edges for each building |
| A legend entry for each drop's end | About 150 bytes a building, and `what-if` needs the outline all the same |
| **The outline in the legend, and the end worked out from it** | About 65 bytes a building, as steps from corner to corner. The graph keeps its shape |

A drop is always the shortest line from its foot to the building, so the import, the plan and `--ban` find the same end by one function.
A wall that is parallel to the road has no one nearest spot, and rounding chose between the hall's corners, 200 m of trench apart. Long fronts
get both ends. Offering every corner was turned down: it triples the drops.

Proved optima, with the cities' tariffs and every building required. The times are single runs of builds with different profiles, and are left out.

| Map | Drops, km | Cost in 0.3 | Now | Change | Vertices | File |
|---|---|---|---|---|---|---|
| Aachen | 113.6 to 66.3 | 5,890,949.83 | 4,423,210.48 | -24.9% | -1.4% | +6.5% |
| Lauf | 113.1 to 71.7 | 7,412,880.77 | 6,133,954.35 | -17.3% | | +12.1% |
| Liechtenstein | 233.2 to 160.5 | 20,665,361.90 | 18,512,461.10 | -10.4% | +0.6% | +9.9% |
| Andorra | 131.8 to 85.2 | 23,434,745.04 | 21,985,302.45 | -6.2% | | +5.2% |

Liechtenstein has no forbidden road, so its change is that of the walls. Lauf's plan, given back as existing cable, still costs 0.
A reach is still measured from a building's middle: its rim is a circle in four places of the code.

## Forbidden roads

| Option | |
|---|---|
| Report only | The plan is still one that nobody may build |
| Never cross | `footway,never` would cut every house off from its street, and a farm behind a motorway would be left out |
| **By the kind of road** | All are reported. A main road is crossed at the price of a row for `crosses`, or else only by a site that has no other drop, at the dearest tariff |

Other roads end on a forbidden one, and ducts run along it, so a meeting within 0.2 m of a drop's end is no crossing.

## Gaps in ducts

The code for roads now runs for ducts too. A gap within one free network is passed over, since it costs nothing, and an earlier plan has many
ends near its own cable. A built drop is always loose at its house, so it counts only if it meets nothing.

## What one road is

A road was a feature, so [the optimum moved with the cuts](bugs/drops-depend-on-where-ways-are-cut.md). Now pieces are chained through nodes where just two meet at one price and level.
Each chain is simplified to 2 cm, and turned and sorted by its coordinates. Every search runs over these *legs*, so ties, slanting drops and links need no rule of their own.
Turned down on paper: a tolerance for ties, which leaves each added point a candidate behind a barrier, and a drop at every local minimum, by which one winding road crowds out the others.

One drop for each chain was the first guess. It failed two tests, in which a site lies in a hairpin. So drops that are left over go to further local minima,
if these are k times their length from the other drops. With every building required:

| | Edges: Aachen | Lauf | Andorra | Andorra's optimum |
|---|---|---|---|---|
| By feature | 58,501 | 36,627 | 35,158 | 21,985,302.45 |
| One for each chain | 58,457 | 36,624 | 35,097 | 21,983,917.78 |
| k = 1.42 | 58,457 | 36,632 | 35,396 | 21,969,936.84 |
| k = 1 | 58,457 | 36,635 | 35,577 | 21,955,769.89 |
| k = 0 | 58,457 | 36,643 | 35,898 | |

k is 1.5, which is clear of a right angle's 1.41. With a reach and existing cable, Aachen then has 0.6% fewer edges, and Andorra 0.2%. The import's time is the same, within the noise of single runs.

## Older instances

A variant of an instance that was traced by feature is traced so too, or no difference from it could be proved. Variants of four files of 0.3 are the same to the byte as before the legs.

The stamp vouched for the rules, and was to be renamed when they change. That would have hidden edits by hand to files of 0.3, so the recipe has an
`edition` instead. An older one is imported again unchanged, and the variant warns only if the graph then differs. Aachen of 0.3 does not.

## What the import costs

CPU seconds before and after, in the dev profile, as single runs side by side: Aachen's buildings 1.84 and 1.89, the three requests of Prince Edward Island
12.9 and 13.6, and those of Utrecht 28.7 and 28.6, with 6% more memory. The regions' files grow by under 0.2%, for the forbidden roads.
A first comparison showed twice the time, and led to a hunt for a fault that was not there: only the old build had link-time optimisation.
The shortcut for points and the direct foot on a wall came of that hunt, and gain nothing that shows on Aachen.
