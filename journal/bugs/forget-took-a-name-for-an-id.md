# `forget` took the name of a job that was gone for the start of another's id

Class 2. Fixed. Found by the outside test of large jobs.

**Seen.** A job called `4040` had been forgotten. A second `forget 4040` deleted the job whose id began so, and exited with 0.

**Cause.** Any word of four characters counted as the start of an id.

**Fix.** `forget`, `cancel`, `resume` and `priority` take a name, or eight characters of an id or more. A command that only reads still takes four, unless they are all digits.

**Cost.** A script that changes a job by four to seven characters gets exit code 2, and must give eight. `status` prints twelve.

**Test.** `a_short_word_is_a_name_to_a_command_that_changes_a_job`, end to end.
