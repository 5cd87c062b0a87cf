# Every ended job's tree stayed in every peer's memory

Class 4. Fixed.

**Seen.** 120 ended jobs with trees of 1 MB took peers of 96M to 150 MiB and more. They held as much at every boot, and a peer with an empty disk asked for all at once. Some thousands of ordinary road maps would do the same.

**Cause.** A verdict was always whole in memory, and nothing counted its tree. The page kept a second reference to each.

**Fix.** The trees of ended jobs have a quarter of the memory for jobs (`truth/cache.rs`). Beyond it the oldest are replaced by **stubs**, which have only their costs, once their records are synced. Marks need no more.

- Until the record has been read back, the peer does not show the job, vote or poll for it, send its verdict or write its record. Nor does it for a job that resumes it and lacks that tree. No verdict takes a stub from another.
- A record that has rotted meanwhile is noticed at that read. The peer fails `/readyz`, fetches a tree of the same cost from a neighbour, and writes the record again.
- A boot keeps 4 MiB of records whole, and leaves the trees out of the rest. What rewrites a record at a boot reads it again first.
- Long messages that wait to be sent could take 512 MiB at any peer. They now have an eighth of its limit, and the rest are dropped and asked for again (`peer/network/backlog.rs`).
- Old jobs' trees are asked for 8 MiB at a time (`spread/trees.rs`). The page keeps no long tree of an ended job, and reads it again for a plan.

**Test.** `the_trees_of_ended_jobs_stay_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`. In `crates/sim/src/tests/memory.rs`, `a_tree_that_was_left_in_a_record_which_then_rots_is_fetched_again`,
and `promises_hold_under_faults_when_plans_are_left_on_the_disk`, whose peers have room for one tree.

**Cost.** An old job's status may take a read of the disk, so a peer whose reads hang refuses it. The page's plan of a stopped job needs a quorum. No format has changed.

**Tried.** Dropping the trees that came while the share was full left the sender holding them all. Reading a tree for each poll at once took a peer to 127 MiB when the page was opened.
Bounding only the lane for files missed the verdicts, and on saturated cores a peer reached 181 MiB. It now reaches 82.
