# An export that broke off began again

Class 5. Fixed. Found by the outside test of callers.

**Seen.** On a line that was cut every 3 s, `export` of 4 MB never finished.

**Cause.** Only a job's file was served by ranges, and only `submit` named its upload.

**Fix.** An export has its hash for an `ETag`, and heeds `Range` under `If-Range`. The client never joins replies whose tags differ. `restore` goes on as `submit` does.

**Cost.** The peer makes and hashes the whole export for each try. An answer with its edges still begins again.

**Test.** `a_large_file_goes_up_and_comes_down_over_a_line_that_never_lasts_for_half_of_it` end to end, `ranges.rs` in `peer`, and `replies_that_differ_are_never_spliced` in `api`.
