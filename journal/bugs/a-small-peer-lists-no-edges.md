# A peer that is too small to read a job's file cannot list its edges

Class 5. Open.

**Seen.** Any peer should do for any request. Such a peer gives the status and the bounds, but 503 for the edges, and so for any answer of a rounded job. The command and Python then ask the next peer that they were given.

**Cause.** A tree is stored as a set of vertices. Its edges are their spanning tree, so listing them takes the parsed graph, which is just what does not fit.

**Fix.** None. The peer would have to fetch the list from a larger one, which takes a new message, and show edges that it has not checked. Name a large peer in `--peer`.

**Test.** The end of `a_job_runs_on_the_one_peer_that_can_read_it`, in `cli/tests/end_to_end/memory.rs`. It is expected to fail.

**Cost.** None.
