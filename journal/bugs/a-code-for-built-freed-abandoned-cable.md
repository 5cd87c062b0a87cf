# `--built 1` freed cable with `abandoned=1`

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** With `--built 1` for a coded status, cable with a 1 under `abandoned` or `planned` was free. No release had this.

**Cause.** A plain value counted in every column of statuses, also in those of yes and no.

**Fix.** A yes or a no keeps its meaning there, unless the user names that column.

**Test.** `a_code_for_built_is_not_the_yes_of_another_column` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
