# A soak of jobs on small peers

Three real peers of 96M, in three sites, and four clients. Of every 20 jobs one is certified and its proof collected, one is shown as a plan, and two are endless searches with plans of 300 KB, which are cancelled.
One of those is resumed and cancelled again. Every job is forgotten in the end.

```sh
GRIDWISE_TEST_SOAK=20000 cargo test -p gridwise --test end_to_end soak -- --nocapture
```

Without that variable the test plays 200 jobs.
