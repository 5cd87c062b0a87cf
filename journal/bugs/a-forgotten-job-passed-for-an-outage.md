# A forgotten job passed for an outage

Class 5. Fixed.

**Seen.** `curve` and `what-if` over HTTP gave 503 for good if a job that they named was forgotten. Found by the outside test of clients.

**Cause.** They asked for its file without a look at its status.

**Fix.** They refuse with 409 and name the job, in the same words as its file and its plan.

**Test.** `test_a_forgotten_job_is_refused_by_name` in `tests/test_callers.py`.

**Cost.** None.
