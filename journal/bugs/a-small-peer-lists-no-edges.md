# A peer that was too small to read a job's file could not list its edges

Class 5. Fixed.

**Seen.** Any peer should do for any request. Such a peer gave the status and the bounds, but 503 for the edges, and so for any answer of a rounded job.

**Cause.** A tree is stored as a set of vertices. Its edges are their spanning tree, so listing them takes the parsed graph, which is just what does not fit.

**Fix.** It asks a larger peer (`peer/http/edges.rs`), and sends its own answer and trees along. The other checks the trees against the file and adds the edges. It uses nothing else that it knows, so reads still never go back.

**Test.** The end of `a_job_runs_on_the_one_peer_that_can_read_it`, in `cli/tests/end_to_end/memory.rs`. For a rounded job, and a larger peer that dies, `a_job_that_a_small_peer_cannot_read_costs_its_page_no_other_job` in `limits.rs`.

**Cost.** One new question between hosts, which a peer of 0.2 is not asked. The small peer takes the other's word for the edges, as it does for the verdict.
It still says 503 if no larger peer is in reach, or if the list itself does not fit: about 300,000 edges at 100M.
