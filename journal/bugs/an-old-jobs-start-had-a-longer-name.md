# A stored job whose file began with `SECTION StartTree` could not be read

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** 0.2, 0.3 and 0.4 proved such a job. After the upgrade each read got 400, and so did its export.

**Cause.** They took any name that began with `Start`, and the new reader wanted that very word.

**Fix.** Both are read.

**Cost.** None.

**Test.** `a_start_with_a_longer_name_is_read_as_earlier_releases_did` in the end-to-end `upgrades.rs`.
