# Restoring made a job twice, and broke the name of a resumed job

Class 5. Fixed.

**Seen.** `restore q1/*.tar q2/*.tar` made two jobs of one that was in both folders. A job and its successor came back as strangers, so `result NAME` found several.

**Cause.** The command listed the fleet's jobs once, and did not add those that it made. And an export did not say where in its line a job stood.

**Fix.** The command remembers what it has restored. An export carries its job's place in the line, and the list links jobs of the same name, owner and time of submission by it (`http/listing.rs`).

**Test.** `a_line_of_resumed_jobs_keeps_its_name_whichever_are_forgotten_or_restored`, in `crates/cli/tests/end_to_end/exporting.rs`.

**Cost.** A new field, `earlier`, in the settings of exports and restored jobs. Earlier exports lack it, so their lines come back unlinked.

**Tried.** Making the new id follow from the exported one was considered and not built: a job that is forgotten again must be restorable again, and a new ticket must make a new job.
So two operators who restore one file in the same moment still get a job each, as if both had submitted it.
