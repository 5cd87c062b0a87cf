# A soak of jobs on small peers

Three real peers of 96M, in three sites, and four clients. Of every 20 jobs one is certified and its proof collected, one is shown as a plan, and two are endless searches with plans of 300 KB, which are cancelled.
One of those is resumed and cancelled again. Every job is forgotten in the end.

```sh
GRIDWISE_TEST_SOAK=20000 cargo test -p gridwise --test end_to_end soak -- --nocapture
```

Without that variable the test plays 200 jobs.

At a264497f, in a test build on three busy cores, it took 522 s. These are the greatest of the three peers, each time that no job was left.

| Jobs | Peak memory, MiB | Descriptors | Threads | Files, but for the records of jobs |
|---|---|---|---|---|
| 200 | 34 | 23 | 32 | 17 |
| 4,000 | 39 | 22 | 34 | 16 |
| 8,000 | 43 | 22 | 36 | 16 |
| 12,000 | 46 | 22 | 37 | 16 |
| 16,000 | 50 | 22 | 36 | 16 |
| 20,000 | 53 | 22 | 39 | 16 |

Descriptors, threads and files are flat. Two things are not, since a forgotten job must be remembered: each leaves one small file, and raised the peak by 0.9 KB, where it had been 5 KB.
Since the marks of forgotten jobs are packed, the same stages from 4,000 jobs on peak at 38, 41, 43, 46 and 48 MiB, which is under 0.7 KB a job.
[A heap profile](../bugs/forgotten-jobs-leave-their-records.md) found nothing else that grows.
