# Drawing a region

With 9,000 sites the page stalled for seconds. It parsed the plan on its main thread, made a Leaflet object of each site, and looked at every segment on each move of the pointer.
The aim was 140,000 sites with no stall over 100 ms, also while trees improve.

All figures are from headless Chromium on two cores of a loaded machine, with no GPU, and each is one run. There the main thread waits for each frame to be drawn in software
and read back, so **a frame's cost is a stall**. A planner's remote desktop may be the same. Nothing was measured on a GPU.

## What MapLibre should draw

A bare map of 790 by 780 pixels was panned for two seconds over random short lines, and half as many dots.

| | Frames a second | Worst stall |
|---|---|---|
| Nothing | 50 | Under 50 ms |
| 5,000 lines | 31 | Under 50 ms |
| 20,000 lines | 16 | 74 ms |
| 80,000 lines | 6 | 193 ms |
| Tiles that are pictures | 30 | Under 50 ms |

Utrecht has 141,992 sites and 285,000 cables. The first plan was vector tiles, thinned to the pixel. The table ended it: a view could have held about 25,000 lines.
A picture costs what 5,000 lines do, whatever it shows. So a worker holds the plan and paints tiles, and MapLibre moves them, and draws the land and the picked cable.

Two options were dropped on reading, unmeasured. MapLibre's own GeoJSON source sends the whole collection to the main thread, even when its worker fetched it.
deck.gl would draw every feature in every frame, and its bundle is 4.7 MB against 1.6.

The worker keeps the GeoJSON as bytes, with where each feature lies, and parses one again with exact costs when it is clicked. So the peer needed no new format,
and comparisons, reports and plans for a target are all read by the same code.

## Utrecht, while it is solved

`scripts/bench-page.py` drags and zooms from the whole map to a street and back. The peer had two other cores, and a build with assertions.

| | Worst stall on opening | Worst while moving | Over 100 ms while moving | Frames a second |
|---|---|---|---|---|
| Leaflet | 11,187 ms | Not measured: the run was cut short | | |
| The first version | 107 ms | 112 ms | 1 in 58 s | 21 |
| With the changes below | 112 ms | 82 ms | None in 50 s | 29 |

The stall on opening does not come from the plan: the bare map with pictures had one of 114 ms.

| Change | By itself |
|---|---|
| Tiles wait on the main thread, and are dropped once out of view | 51 frames over 50 ms in a tour, from 96. That is within the noise |
| 1, 1.5 or 2 pixels painted for each of the screen's | Worst stalls of 74, 65 and 98 ms. That 1 lost to 1.5 shows the noise |
| After a zoom, tiles are painted again at the size at which they are shown, with 1.25 pixels | Not timed. The wrong guess was that more pixels are sharper. From 1.41 on, MapLibre shows a copy at half the size, and thin lines blurred |
| The caption has a fixed height | Not timed. Each new tree had changed its words, and so resized the canvas |
| The peer keeps its largest plan beside the others | The roads had pushed the plan out. A tab opened in 4 s when the plan was kept, and in 21 s when not |

## What is left

The peer takes about 17 s to write Utrecht's plan, so the map is that far behind the search, and says so. The outliers and phases each take another such plan.
Sending only what a tree changes would mend the first.
