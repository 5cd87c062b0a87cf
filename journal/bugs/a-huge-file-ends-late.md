# On millions of edges `solve` ends more than a second after its time limit

Class 5. Open.

**Seen.** Seconds from the limit to the end of the process, for grids, on one or two cores:

| Edges | Limits of 0 to 14 s | Of which the kernel frees the memory |
|---|---|---|
| 2 million | 0.5 to 1.1 | 0.1 |
| The same, with costs over 30 octaves | 0.9 to 1.4 | 0.1 |
| 8 million | 1.0 to 1.5 | 0.65 |

In four traced runs the answer itself was written within 0.9 s. The octaves have no tree for their first 7 s, much of which goes into finding and checking which terminals are leaves.

**Cause.** Three things follow a stop. A run with no tree waits 0.6 s for one. Listing the tree's edges takes a sort of the graph. And the kernel frees every page before it reports the end.
The last two grow with the file. So do the passes that are [not polled](../stopping.md), such as the reading. Nobody waits for those, but each keeps a thread from its next job.

**Fix.** None. A shorter wait would give no tree where there now is one, and so would a stop ahead of the limit. Neither helps a signal.

**Test.** `what_follows_a_stop_does_not_grow_with_the_file`, in `steiner/tests/stops.rs`. It is expected to fail.

**Cost.** None.
