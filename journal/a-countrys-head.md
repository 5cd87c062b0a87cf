# A country's steps on one machine

**The problem.** With a longest route, ten million premises took 386 s from the files to the GeoPackage, and [289 were on one machine](where-the-time-goes.md) of eight cores: the import, the check and parse, and the drawing. The aim was 240 s, with the same bytes.

These figures are single runs on four cores of a busy machine, so they are processor seconds, and the serial ones are read from profiles. Ten million were not run for this page.

| | Before | After |
|---|---|---|
| Import, a million with a longest route | 39 | 27 |
| of which serial | 3.0 | 2.2 |
| From the file to the first pass, three million with a longest route | 34.5 | 29 |
| of which serial, for each million | about 3 | about 0.5 |
| From the file to the acknowledgement, three million with no rule | 9.4 | 9.8 |
| GeoPackage, bill and answer, a million | 41 | 30 |
| of which serial | 2.3 | 1.5 |

**The roofline.** On eight cores a step takes its serial seconds and an eighth of the rest. So a serial second is worth eight others: the parse was bound by its serial stretches, and the import and the drawing by both.

## The routes

The solver and the checker each searched every vertex's shortest route with one heap, and each peeled the dead ends in one loop. The checker still does both with its own code.

- **Each root searches by itself,** on any thread, and shortens routes by an atomic minimum. The searches advance in steps of a quarter, so that none runs far into another's land. The routes do not depend on the order, and the solver breaks ties afterwards, as the single heap did. One root gains nothing from threads.
- That is [quadratic on a contrived file](bugs/many-roots-flooded-the-routes-in-turn.md), so the work is counted, and one heap takes over.
- **No model is built** only to see that it fits, where a count shows that it surely does.
- Rayon collects a `filter` or a `flat_map` by copying its pieces on one thread. `steiner::lists` copies on all.
- A lone peer could parse a large file twice, since it let go of the first parse before its worker began. It now holds it for 2 s more. That is a race, seen once, and has no test.

## The import

A site's drops were 11.8 of the 39 s: it was measured against some 70 stretches of road. They are now tried ring by ring, nearest first, which leaves 6.5.
The index of roads is a packed tree, which replaces rstar's there (4.5 s to build and search). A tariff's conditions are tried only until one fails.
With outlines of buildings, a quarter went to making the same tangent plane again, and as much to the shadows of walls that cast none.

## The drawing

Finding a row's fields by name was 4.4 of the 41 s. Names are now compared by their lengths first. Types are found by position, and the seal is hashed in aligned blocks.
Outputs are synced every half second while they are written, so that the last sync finds little. That was not measured, since the runs wrote to memory.

The profile is now flat: districts 10.6 s, spooling 3.7, shares 2.6, sums 2, the seal 2 and pages 1.6.

## Against 0.6, on Leipzig

| | 0.6 | After the fixes to plans | Now |
|---|---|---|---|
| Import, sites from a table | 4.7 s, 253 MB | 5.0, 261 | 4.1, 278 |
| Import, with its buildings | 21.0, 296 | 21.6, 304 | 16.2, 308 |
| `plan --gpkg` | 1.9, 296 | 2.3, 352 | 2.5, 344 |

The gate that checks each drawn plan costs about 0.4 s and 50 MB, and that was not won back. It runs beside the drawing.

## What lost, and what is left

| Idea | |
|---|---|
| The piecewise check's lookups on all threads | Built and undone. Serial time went from 0.36 to 0.35 s a million, for more memory |
| Room for all the drops at once | It raised the import's peak by 5%, since the streets' memory had not yet come back. It is made by steps |
| A series for short geodesics | Not built. It would save 2 s a million, but change last digits |
| With no rule, the ceiling from the first forest | Not built. About 2 of the 9.4 s |
| Reading the sites beside the roads, and starting the checker with the parse | Not built |

The outputs of 29 imports and their plans, of real towns and of five kinds of country, were compared with those of the build before, and so were the GeoPackages of one and three million. All files were the same, byte for byte, until a fix to shared trenches changed the one with protection. Four imports printed other text, probably their progress, which goes by the clock: the two that were run again printed the same.
