# A `solve` that failed showed a tree that it had not saved

Class 2. Fixed. Found by reading the code, and shown with a planted flaw.

**Seen.** When the checker refused a search, `solve` printed its best tree and exited with 1, and `--resume` began without that tree. A panic takes the same way. So did a proved run whose answer or plan could not be written.

**Cause.** A failure casts doubt on the bounds, so nothing was saved after one. A proved run makes no last save.

**Fix.** The trees are saved as a run of their own, with no bound and no progress. The last whole save stays as it is, and `--resume` takes both.

**Test.** `a_run_whose_proof_is_refused_saves_the_tree_that_it_shows_and_no_bound` and `a_proved_run_whose_answer_cannot_be_written_saves_its_tree`.

**Cost.** One more small folder after such an end.
