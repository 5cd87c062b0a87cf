# A job that was being watched became unreadable when its file dropped to one site

Class 5. Fixed. Found by the outside test of the fixes for copies.

**Seen.** In the simulator, two sites had the memory for a file, and a client kept reading its job while the tree improved. After one site's loss the reads were refused.

**Cause.** For 2.5 s after a count of the files, a peer put a better tree into the register without asking again. [No poll can then end](a-waiting-answer-hides-the-last.md).

**Fix.** It always asks first. A loss within that one round trip still does the same. It did not help real jobs that were a few seconds old at the loss, whose trees probably came from presolve or a new plan.

**Cost.** Every read that brings a new tree takes one more round trip, and not only the first.

**Test.** `a_watched_job_stays_readable_when_its_file_drops_to_one_site` in `crates/sim/src/tests/copies.rs`.
