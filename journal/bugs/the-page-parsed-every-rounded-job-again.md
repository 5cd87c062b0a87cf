# The page parsed every rounded job again

Class 5. Fixed.

**Seen.** With 20 proved, rounded jobs of 11 MB, each `GET /v1/watch` took 2.5 s. Found by the outside test of the core.

**Cause.** Watchers shared a job's view, and not its answer, which for a rounded job needs the file.

**Fix.** The reading keeps such an answer until its view changes.

**Test.** `an_answer_is_kept_until_its_view_changes` in `peer`.

**Cost.** One answer without edges in memory for each rounded job.
