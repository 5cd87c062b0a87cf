# A tree that is found as its job stops is dropped, with the work behind it

Class 5. Fixed.

**Seen.** On other random draws, `what_was_finished_within_a_gap_is_searched_again_only_for_a_proof` searched 2 of 1,190 nodes twice, where a resumed job should repeat none (P49). That is about one draw in a hundred.

**Cause.** A worker that is told to stop still ends the node in hand. If that is a better tree, its peer ignores it, since the job no longer runs (`schedule/pool/reports.rs`).
The worker's last finished nodes rest on that tree, so rule 2 rightly stores them as open. No answer is wrong, and at most a beat of one worker's time is lost.

**Fix.** The stopped job's progress takes the tree as it takes the nodes. It is verified before it is used again.

**Test.** `a_tree_that_is_found_as_its_job_stops_is_kept_with_the_work_behind_it`, in `crates/sim/src/tests/resuming.rs`, aims a cancel at that moment.

**Cost.** None.
