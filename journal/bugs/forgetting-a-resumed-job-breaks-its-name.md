# Forgetting the middle job of a resumed line took the name from the last

Class 5. Fixed.

**Seen.** After cancel, resume, cancel, resume and a `forget` of the second job, `status NAME` found two jobs.

**Cause.** A name passes along `resumes`, which named only the job just before.

**Fix.** In the list, `resumes` names the nearest earlier job that is still listed.

**Test.** `a_line_of_resumed_jobs_keeps_its_name_whichever_are_forgotten_or_restored`, in `crates/cli/tests/end_to_end/exporting.rs`.

**Cost.** None.
