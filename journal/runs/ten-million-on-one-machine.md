# Ten million premises on one machine

**The question,** which needs 32 cores that run nothing else: how long does a country with a longest route take from its files to its plan, and where does that time go? The aim is 15 minutes and 48 GB, for a checked gap of 0.3%.

**At first it took 14.3 minutes and 39 GB, for 0.29%.** That is one run of 7baeb932 with no link-time optimisation, on a virtual machine with 32 EPYC cores. The country was invented from a seed that nothing was tuned on.
The commands were `import --max-route 20000 --too-far serve` and `solve --gap 0.3% --gpkg --bill`. In the GeoPackage only the 50 sites that are marked `too_far` have routes of over 20 km. Nothing was killed, and `check` was not run.

The limit is a step's processor time over 32 cores, which no overlap of today's work could beat. Times within the solve are from its log, and good to about 15 s.

| Step | Seconds | Limit | The longest district | Gap at its end |
|---|---|---|---|---|
| Import | 70 | 28 | | |
| Reading, and a first plan | 38 | | | |
| The first pass of [districts](../districts.md) | 210 | 158 | 58 | 1.53% |
| The second | 125 | 110 | 54 | 0.58% |
| The third | 150 | 113 | 66 | 0.36% |
| The fourth | 200 | 110 | 141 | 0.29% |
| The GeoPackage of 5.8 GB, and the bill | 65 | | | |
| All | 856 | 573 | | |

Two thirds of the cores' time was work. The rest was the serial parts of the files, and the end of each pass, when one district runs alone: the fourth waited about 90 s for one.
A seed that needs a fifth pass would miss the aim.

An earlier run of 8c377481, on a slower machine and another seed, took 130 s to import and 87 to its first plan. It was stopped in its second pass, at 1.27%.
On that machine a million premises with no rule had 0.15% at 27 s and 0.024% at 76, which showed [that its areas were too large](../towns-as-areas.md).

## The second run

**The questions,** which again need 32 cores and a whole machine's memory: what do cells gain at full size, does the planner fit a machine of 32 GB, what does a `kill -9` cost, and do regions use 32 cores?

**The solve took 378 s and 24 GB, for 0.29%,** where it had taken 723 s and 39 GB. That is one run of 16cf256d with the shared annealing of 5d36e515, on the same kind of machine and another fresh seed.
It ran through the library, with `solve`'s own engine and no saves. The import took 87 s. No GeoPackage was written, so the 530 s from the files to the plan are a sum with the first run's 65.

| Step | Seconds | Processor seconds over 32 | Share of the map | Gap at its end |
|---|---|---|---|---|
| Reading, and a first plan | 43 | 5 | | |
| The first pass | 208 | 185 | All | 1.20% |
| The second | 54 | 49 | 25% | 0.49% |
| The third | 40 | 32 | 13% | 0.34% |
| The fourth | 33 | 26 | 12% | 0.29% |

The longest districts took 35 s. The planner had 14 GB before the first, and the rest is 32 tasks'. A save had 40 to 50 MB.

**A `kill -9` cost about 48 s.** `gridwise solve` was killed after 100 s, in its first pass. With `--resume` it had read the file after 24 s, and showed the outputs since its last draft after 35.
It reached a gap of 80% after 136 s of that pass and the restart together, where the run above had needed 88. Showings are 10 s apart, so that is good to about as much. One kill was timed.

Regions and cities, with `solve` on the same machine and build:

| Map, limit | Result | Target |
|---|---|---|
| Prince Edward Island, 20 km | A plan within 1% of the last at 5 s. 0.1% at 75 s, in 1 GB | 15 s. 120 s and 8 GB |
| Leipzig, 10 km | The same at 7 s, and 116 s, in 1.4 GB | The same |
| Utrecht, 10 km | 6 s, and 10 s, in 1.7 GB | The same |
| Aachen, 3 and 4 km | Proved in 5 and 10 s | 0.02% in 30 s, and half proved in 120 |
| Lauf, 5 km | 0.02% at 8 s, and proved in 15 | The same |
| Lauf, 4 km | **0.065% and 0.068% at 30 s** | The same |

**Prince Edward Island was slower than on one thread.** Its root counted the moves of all 32 threads against the LP's work, and so did not anneal between 13 and 65 s. 5d36e515 mends that.
On another idle machine of 32 cores, with three seeds, it then reached 0.1% in 21, 22 and 22 s, and Leipzig in 60, 62 and 63. Lauf at 4 km had 0.044, 0.051 and 0.064% at 30 s, which still misses its target.

## The third run

**The questions,** which need 32 cores and a whole machine's memory: does the whole path work in one go with `--too-far leave`, the GeoPackage and `check`? Do thirty million premises pass every limit? And what do the page and HTTP take?
