# While a new answer waits for its file's second copy, the last one is refused too

Class 5. Open. Found by the outside test of the fixes for copies.

**Seen.** Only two sites have the memory for a file, and one is lost. The job then ends, or its presolve finds a tree. Every read gets 503 until a second site has the file again. On a real fleet that befell five of five jobs that were a few seconds old at the loss. Nothing is lost or goes back.

**Cause.** A job's register holds one verdict, which only rises. A peer that finds a newer one there cannot tell whether another peer has shown it, so it may not show the older. By the code, a search's tree also gets there when its peer closes the job or changes its plan. That loses nothing, since only a poll shows a tree, and it counts the files.

**Fix.** None yet. It is [the cost](../holding-now.md) of showing nothing new while the file is in one site. A second write at a quorum before every showing would tell which verdict may have been shown.

**Tried.** On paper, a leave to show that keepers give from memory, which needs no sync. But a new keeper must take all that it was handed for shown, and a handover follows every loss of a site. So it would not help in the very scene above. A record would also have to keep the older tree.

**Test.** `the_last_answer_is_shown_while_a_newer_one_waits_for_its_file` in `crates/sim/src/tests/copies.rs`, which is expected to fail.
