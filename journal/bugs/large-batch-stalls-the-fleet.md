# Some hundreds of hard jobs make a well fleet refuse for want of a quorum

Class 4. Open.

**Seen.** Two peers with a core each took about 300 paced jobs, and refused the next 500. They also logged each other's deaths.

**Cause.** The protocol's thread walks all running jobs after each event, so votes come late. One of those walks was made for each job that waited.

**Fix.** That inner walk now goes over the workers, and two runs then logged no false death. But the refusals stay. The profile is now flat: `admit_jobs`, `has_use_for` and `drop_stale` each look at every job. They should look only at those that have changed.

**Test.** `a_batch_of_hundreds_is_not_refused_for_want_of_a_quorum`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
