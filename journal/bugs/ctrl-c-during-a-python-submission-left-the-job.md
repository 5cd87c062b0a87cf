# Ctrl-C during Python's submission left the job running

Class 5. Fixed. Found by the outside test of callers.

**Seen.** Ctrl-C in `solve`, after the file was sent and before the reply, left a job with no warning and no id.

**Cause.** Only the wait for the answer was guarded.

**Fix.** The submission or resumption runs on a thread. After Ctrl-C it runs to its end, and its job is cancelled. If that takes over 6 s, a warning gives the job's name.

**Cost.** Ctrl-C may take 6 s, and an upload that it interrupts is finished in the background.

**Test.** `test_ctrl_c_before_the_reply_to_a_submission_cancels_its_job`.
