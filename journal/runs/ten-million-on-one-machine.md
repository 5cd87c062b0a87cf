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

**The whole path took 6 minutes and 21.6 GB, for 0.295%.** That is one run of 596bb23b's code but for its last two mends, with no link-time optimisation, on a virtual machine with 32 EPYC cores and 64 GB. The seeds were fresh.
A second country was being invented on one core beside it. No route in the GeoPackage is over 19,999.63 m, and 65 sites are left out. Nothing was killed.

| Ten million premises, one run each | Seconds | GB | Before |
|---|---|---|---|
| `import --max-route 20000 --too-far leave` | 57 | 11.7 | 70 and 87 s on such machines |
| `solve --gap 0.3% --gpkg --bill --json`, of which the search was 269 | 296 | 21.6 | |
| `check` of that answer | 7 | 2.5 | 14 s and 6.2 GB, with no rule |
| `import` with no rule | 62 | 11.8 | |
| The same with the rule, on eight of the cores | 90 | 11.1 | 118 s |
| `result --gpkg --bill` from one peer, with the download | 50 | 5.2 | 9.1 GB |
| The same on eight of the cores | 68 | 3.5 | 142 s on a cluster's client, and 8.9 GB |
| `submit --time-limit 60 --wait --gpkg --bill` | 102 | 5.3 | |
| The GeoPackage of 5.8 GB over HTTP | 62 | | |

The page, with that one peer and a headless Chromium with no GPU: the first picture came after 1.7 s and the plan after 29. A pan took 0.22 s and at worst 0.38, a zoom **0.45 and 0.96**, a search 0.11 and a click 0.08.

| Medians of five, in seconds | 0.5 | Now |
|---|---|---|
| 100,000 premises: `import`, `plan --gpkg`, `check` | 1.30, 1.38, 0.65 | 0.81, 0.60, 0.42 |
| About 5,000: the same | 0.24, 0.23, 0.06 | **0.36**, 0.21, 0.06 |

The small import spent its time in waking 32 threads: it took 0.11 s on eight and 0.14 on one. So an import now takes four threads, and one more for each 400 KB of its files. That was not timed on 32 cores.

**Thirty million premises** with the rule were imported in 225 s and 34 GB, as 103 million vertices, 161 million edges and 1.48 GB. **They were not solved.** Reading them had taken 60 of the machine's 64 GB when a limit of 100 s stopped it, and the machine was wanted for another run.
So no tree of that size has been checked, drawn or sent. [The limits](../a-countrys-files.md#thirty-million-premises) were held against it on paper.
