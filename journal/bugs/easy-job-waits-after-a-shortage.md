# After a shortage of memory, an easy job waits for a whole presolve

Class 5. Open.

**Seen.** Once a peer of 384M had been short of memory, a job that needs under 1 MiB waited for over 20 s.

**Cause.** Under the limit on workers, `has_memory_for` lets no second presolve begin, and so the running one is never asked to yield.

**Fix.** None yet, and none has been tried. Let it yield at its next draft.

**Test.** `an_easy_job_does_not_wait_for_a_presolve_after_a_shortage`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
