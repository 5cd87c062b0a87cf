# Drops that keep out of buildings

A drop is a straight line from a site's wall to a road. Up to 0.5 it ignored the other sites, so a rear house was served through the front one: 774 of Lauf's 5,933 drops, counted with Shapely against the buildings' own file.

## The options

| Option | Outcome |
|---|---|
| Give the buildings to `--avoid` | It took 218 s. It also cuts the roads that pass under a building (44 in Lauf), and leaves 12 sites unserved |
| Drops that bend round buildings | Not built. It needs a visibility graph, and every reader of a plan takes a drop for one straight line |
| Straight drops that slant, with a last resort | Chosen. It reuses the search that slants past avoided areas |

## The rule

- A drop is refused if it enters another site's outline by over 2 cm. It may run along a shared wall. An outline that holds the whole site, as a block holds a flat, is no obstacle to it.
- Where the straight drop to a road is blocked, the neighbours' walls cast shadows on that road, from the site's wall and from its two outermost corners. The nearest lit spot is tried.
- The search ends 100 m beyond the shortest drop, as it always has. A clear line of 500 m through gardens is no better plan, and to seek one is what stalled `--avoid`.
- A site with no clear drop gets those of 0.5, and the finding `through_building`.
- Which parts of the roads are of use is decided without the buildings. An exchange is judged part by part: one whose only clear way led to a scrap of road would otherwise lose its town.
- An instance records the rule (`spares_buildings`), so a variant of an older one keeps its original's drops.

| Single runs, on 2 threads of a busy machine | 0.5 | Now |
|---|---|---|
| Lauf: drops of the optimum through a building | 774 | 10 |
| Lauf: the optimum | 6,121,602.80 | 6,279,261.31 |
| Sites with no clear way, of 6,000: Lauf, Aachen | | 9, 627 |
| Import's processor seconds: Lauf, Aachen | 0.8, 1.6 | 1.1, 4.1 |

Aachen's are presumably rear buildings of closed blocks. No exhaustive search has confirmed that they have no way. Sites that are points have no outlines, so a country of addresses builds no index and takes no longer.

Rounding may put a corner just behind a wall that it shares, and that wall then hid every road. To ignore walls within 20 cm of the viewpoint saved 0.05% in Lauf, and gave four of Aachen's sites a way.

## Many obstacles

| Lauf, with its buildings under `--avoid` | Processor seconds |
|---|---|
| 0.5, by the clock | 218 |
| A line, and the shadows on a road, are followed outwards by doubling, and end at the first obstacle | 11.7 |
| A search beyond 200 m first asks whether any direction is open at all | 2.5 |
| Without the areas | 1.2 |

The profile after the first change was flat, which suggested that every site had become dearer. That was wrong: `--longest-drop 200` took 2.1 s, so twelve enclosed sites had taken the rest.
The last test looks out from each corner and the middle of each wall. It could miss a slit that is in sight from none of them, and leads to a road over 200 m away. The site is then reported as out of reach.

One scene is unexplained, and is the same in 0.5: a house that is itself an area to avoid, in a yard of such areas with a gap of 4 m, finds no drop to a road 600 m away. Without its own area it does.
The likely cause is that its outline is rounded to a centimetre and the area is not, so that a drop from the middle of a wall starts just inside.
