# The mixed load and 900 peers, beside release 0.3

0abf8cb8 and e40093ea took turns on an EPYC virtual machine of 32 cores, three runs each. The runs are listed in order. No promise broke on the 900 peers.

## `LIMIT=45 SEED=7 scripts/bench mixed`

Thirty peers, 20 users, 400 invented files, 50 pollers and eight deaths. Both builds proved the 399 that can be.

| | 0.3 | 0.4 |
|---|---|---|
| A read at the 99th percentile, s | 0.17, 0.11, 0.12 | 0.06, 0.06, 0.06 |
| A small job is acknowledged | 0.47, 0.45, 0.39 | 0.28, 0.30, 0.32 |
| A small job is proved | 0.57, 0.51, 0.45 | 0.32, 0.35, 0.36 |
| Work, core-s | 1,640, 1,584, 1,576 | 359, 379, 381 |
| MB between sites | 359, 342, 334 | 170, 176, 173 |
| Busy threads, of 30 | 3.8, 3.5, 3.7 | 1.5, 1.6, 1.6 |

**This load is too light to settle the targets,** which are for a fleet with every core busy. Even 0.3 meets them here. The job that cannot finish stayed at its root, so it took no other peer.
It needs a job that is searched. On four overloaded cores [the targets are missed](../a-machine-for-each-job.md#the-mixed-load).

## `gridwise lab run scenarios/tessera-900-short.toml`

| | 0.3 | 0.4 |
|---|---|---|
| Busy fraction | 0.89, 0.73, 0.80 | 0.81, 0.89, 0.78 |
| `link_mbit_mean` | 1.56, 1.76, 1.65 | 1.56, 1.59, 1.75 |
| `bound_spread_ms` | 1,230, 891, 1,195 | 1,144, 499, 544 |
| The tail, s | 6.2, 22.2, 15.5 | 14.2, 6.7, 18.0 |
| The slowest recovery, s | 7.4, 8.5, 10.1 | 6.9, 6.3, 15.4 |

**On real processes the links and the tail are no better than in 0.3.** The simulator gives 0.79 Mbit/s, 32 ms and 2.2 s. Nine hundred peers probably overload this machine, but the difference was not traced.
