# Other maps were held against a job as its variants

Class 1. Fixed. Found by the outside test of the page.

**Seen.** Variants of a job that had none showed all jobs, with a change in margin of -1,241,836,470.14.

**Cause.** The box for every other job was ticked unasked, and each row was held against the oldest.

**Fix.** The box starts clear. Other jobs follow the variants, and have no changes.

**Test.** `test_another_map_is_no_variant`, in `tests/test_page_differences.py`.

**Cost.** None.
