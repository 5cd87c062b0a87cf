# Ten million premises on one machine

**The question,** which needs 32 cores that run nothing else: how long does a country with a longest route take from its files to its plan, and where does that time go? The aim is 15 minutes and 48 GB, for a checked gap of 0.3%.

**It took 14.3 minutes and 39 GB, for 0.29%.** That is one run of 7baeb932 with no link-time optimisation, on a virtual machine with 32 EPYC cores. The country was invented from a seed that nothing was tuned on.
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
