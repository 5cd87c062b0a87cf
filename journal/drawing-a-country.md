# Drawing a country

**The problem.** The page fetched a whole plan as GeoJSON, and [its worker painted that](drawing-a-region.md). Ten million premises have 30 million features, which are 12 GB of it, and their plan takes 500 processor seconds to draw.
The aim was a first picture in 3 s, and a move in 0.3 s.

## What the peer keeps

| Option | |
|---|---|
| Draw only the districts in view, when they are asked for | Dropped on reading. A route's length and a site's share rest on its whole tree, the districts rest on one pass over the graph, and the bill needs all. A view of the whole country would draw everything anyway |
| Join the solution's vertices, with no plan | It is no tree until the solver's model has spanned it, and that is the slow part of reading the file. A picture with false cycles is not the answer |
| Vector tiles, one set for each zoom | Every long cable is stored and clipped 17 times, and attributes make a thinned tile megabytes |
| Pictures that the peer paints | The smallest replies. But the colours, the classes and the painter would exist twice |
| **Each feature once, at a level** | Kept. It is how viewers of point clouds work |

A feature's *level* is the least zoom at which it is longer than two pixels, or is the first of its look in its two pixels. Features are sorted along a Hilbert curve, so that is the length of the prefix that its key shares with the one before.
A district is thinned by itself as it is drawn, and nothing is sorted across the country. An exchange or an unserved site is of another look than its neighbours, and so shows from afar.

There are no tiles in it. The first design had a quadtree, whose ancestors the page would fetch and index. Instead, chunks of 512 features have a level and a box, and the peer scans that list for any window.
So a line needs no clipping, and one reply has all of a tile. A click asks for the GeoJSON of 14 pixels, which the unchanged code for a region reads. So do the search, the names and the outliers.

## Nobody waits for a plan

A request that waited would die with its tab, and a reload would begin again. So the page asks which *edition* is ready, and that starts the next in the background.
The first has only the sites. It needs the graph's list of sites and the places, with no legend and no model.

A page behind a load balancer gets blank tiles from a peer that has not drawn its edition, and asks again. Peers name the same plan alike, so that mends itself once the job has ended.

## A tree with no JSON

`result --gpkg` had a peer read the file once the job had ended, and list 33 million edges as 693 MB of JSON. The client now fetches the solution as it is stored, which is 4 MB, and has read the file while it waited.
It verifies the tree for itself, and draws from the edges' numbers. `submit --wait` had fetched the edges too, only to print a table.

Edge numbers from the peer would have spared the client the model's memory. But the peer that is asked has seldom parsed the file, and that would stand between the job's end and the plan. [The client now does without a model](a-countrys-files.md#the-third-round).

## What it takes

By `scripts/bench-country-page.py`, one run each. The peer and a headless Chromium with no GPU shared three cores of a busy machine. Seconds, and for a move the median and the worst.

| Premises | First picture | Plan on the map | Search | Click | Pan | Zoom |
|---|---|---|---|---|---|---|
| A million | 1.7 | 22 | 0.06 | 0.05 | 0.42, 0.77 | 0.75, 1.6 |
| Ten million, by a build with assertions | 6.3 | 223, in 8.4 GB | 0.25 | 0.16 | 0.51, 0.95 | 1.2, 2.5 |

So both aims are missed at ten million on this machine. [On 32 cores](runs/ten-million-on-one-machine.md#the-third-run) only a zoom misses. From afar, the bold dots of 4,600 exchanges hide most of the plan.
