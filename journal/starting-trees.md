# A starting tree travels in front of the file

**Problem.** `--start` must reach every peer that may presolve, outlive crashes and `resume`, and be shown by a job that
stops before any worker has begun. A tree of 6,000 towns is 70 KB.

| Where it could go | |
|---|---|
| The job's settings | They are limited in size, and are copied whole with every job's description |
| A first solution in the verdict | A new field in the submission and the records, and a new version of the protocol |
| A section of the instance | The certificate would name the hash of a file that the user never had |
| **A section in front of the file, split off before anything reads it** | It is stored and copied as the file is, and the protocol does not change |

These were weighed on paper; only the last was built.

Mending is a pure function of the upload, so every peer gets the same tree. Its cost is in the job's settings, and an answer
falls back on it whenever the verdict has nothing as good. That is the least of a falling cost and a constant, so reads
still never go back.

The search holds a set of vertices, which stands for its cheapest tree *after rounding*. That tree can be dearer than the
user's in the file's own numbers. So the start also keeps its edges, and those are what the fallback shows.

Presolve takes whatever tree its context holds, so a run that is resumed before it had a plan gains too. Reductions need
keep only one optimum, and may cut the start. A piece then mends its share of it, and its cutoff can be above the start's.
