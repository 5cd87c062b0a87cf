# A refused cancellation cancelled

Class 5. Fixed.

**Seen.** `POST /v1/jobs/JOB/cancel?seen=None` got 400, and the job was cancelled. Found by the outside test of the core.

**Cause.** `seen` was parsed after the change.

**Fix.** It is parsed before.

**Test.** `test_a_refused_cancel_leaves_the_job_running` in `tests/test_callers.py`.

**Cost.** None.
