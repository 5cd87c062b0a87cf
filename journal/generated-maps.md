# Generated maps, and what makes one hard

**Problem.** Tests and demos need maps like a carrier's, from easy to hard enough for a fleet.

**Decision.** `gridwise generate` places towns around cities whose pull follows Zipf's law, and thins their Delaunay
triangulation to about three roads a junction. Digging is priced in whole steps, and ducts between cities have one flat
rent. Hardness comes only from **cores**: random graphs with Duin's incidence costs, each behind one town's exchange.

Ties alone did not make a map hard. With every road at one price it took 0.3 s, and so did coarse price bands. A unit grid
of 40,000 vertices took 1.3 s. A grid with every other vertex a terminal is hard too, and serves the tests of the LP's
search.

Real times, on one thread of a loaded machine:

| Map | Time |
|---|---|
| Plain, 20 fresh seeds, 30,000 or 40,000 junctions | All proved, in 0.2 to 0.4 s |
| One core of hardness 6 | 31 s and over 60 s, on two seeds |

| Hardness | Four cores, each cut out and solved alone | Their sum | The whole map, with 0.3 s of presolve |
|---|---|---|---|
| 3 | 0.08, 0.18, 0.26, 0.12 s | 0.6 s | 0.9 s |
| 4 | 0.6, 1.1, 0.3, 1.0 s | 3.0 s | 3.7 s |
| 5 | 2.6, 4.2, 2.7, 1.2 s | 10.8 s | 11.3 s |

The cores are independent by construction. As a check, each core of hardness 4 was given four more roads to its
surroundings. Presolve still found four parts, but each now held a few edges a hundred times dearer than the rest. That
exposed a flow bound whose penalty followed the mean edge: it proved nothing in 30 s.
