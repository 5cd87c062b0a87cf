# An answer to an older version of a file was taken for its optimum

Class 1. Fixed.

**Seen.** After a file gained a cheaper route, `what-if --start last.json` said of a ban that changes nothing "costs 60 less, and that is proved". So did last quarter's GeoPackage. `compare` drew an answer on whichever file now had its name.

**Cause.** An answer was paired with a file if its tree was valid there, and a plan with any file. Their status was then believed. But a tree stays valid when a file gains an edge.

**Fix.** An answer has `instance`, the hash of its file without any starting tree, and a plan has it in its head. Only such a file's status is believed. Any other is just a start, and the original is solved from it. A file with no hash opens, and its differences are unproved.

**Test.** `an_answer_to_an_older_version_of_the_file_is_only_a_start` and `a_file_that_was_edited_or_names_no_instance_opens_and_proves_nothing` in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** Answers and plans have new fields. A file is hashed whenever it is parsed, and with `--start` it is parsed twice. Two answers whose instances are not beside them no longer have a proved difference, nor has an answer that a peer of 0.2 gave.

**Tried.** The hash was to go in a job's settings, so that every read could show it. But settings go into the job's id, so a retry at a peer of 0.2 would have made a second job. It is taken from the parsed file, and comes only with the edges or with `infeasible`.
