# `bench` quoted another file's error

Class 5. Fixed. Found in a benchmark of a batch.

**Seen.** Each file of a batch that got no answer was given the last line that `submit` had printed, whichever file that was about.

**Fix.** It gets the last error that names it, or else the batch's.

**Test.** `each_file_of_a_batch_is_given_its_own_error` in `crates/lab/src/bench/client.rs`.

**Cost.** None.
