# A peer that fetched a job's answer made the job unreadable

Class 5. Fixed. Found by reading the code.

**Seen.** In the simulator, a running job's file dropped to one site, and the other two came back empty. Every read of it was then refused. Nothing was lost or went back.

**Cause.** A peer that was asked for its verdict first put its search's best tree into it, without asking who holds the file. That tree then [hid the last answer](a-waiting-answer-hides-the-last.md).

**Fix.** It sends the verdict as it is. Only a leaf needs more, and it names the tree that a poll has told it of.

**Cost.** None.

**Test.** `nor_does_a_peer_that_fetches_its_answer_bring_a_newer_one_in` in `crates/sim/src/tests/copies.rs`.
