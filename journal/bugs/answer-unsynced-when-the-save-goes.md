# `solve` deleted its saved run while the answer was only in the page cache

Class 2. Fixed.

**Seen.** In the system calls of `solve --json --geojson plan > answer.json`, the saved run was removed with no sync of the answer, the plan or their folder. A power cut then would lose both.

**Cause.** Outputs were flushed and not synced.

**Fix.** Outputs are [written durably](failed-write-destroys-the-old-plan.md). Standard output is synced too, with its folder, if it is a file. That goes for `result` as well, after which a job is often forgotten.

**Test.** `the_answer_and_its_files_are_synced_before_the_saved_run_goes`, in `crates/cli/tests/end_to_end/writing.rs`. It reads the order of the calls, and cuts no real power.

**Cost.** Two syncs when the answer goes to a file.
