# A certificate that can never come passed for an outage

Class 5. Fixed.

**Seen.** By the outside test of the fixes for callers. `GET /v1/jobs/JOB/certificate` gave 503 for good if the job was forgotten, or was submitted without `--certify`.

**Cause.** The download looked only at what this peer had collected.

**Fix.** If that is nothing, it makes the same checks as a collection, and refuses with 409.

**Test.** `test_a_certificate_that_can_never_come_is_refused` in `tests/test_callers.py`.

**Cost.** One read of the job for a download that finds nothing.
