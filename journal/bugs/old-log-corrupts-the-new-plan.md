# A plan that was written over an open GeoPackage was read as the old plan

Class 2. Fixed.

**Seen.** `solve` exited with 0 at a cost of 920, and the cables in its GeoPackage added up to 120.

**Cause.** QGIS had left a `-wal` file beside the old plan. SQLite lays such a log over whatever file has that name. Only reading looked for one.

**Fix.** `output::ensure_closed` refuses a file with a live `-wal` or `-journal`: for reading, before the solve, and again just before the rename. The log holds someone's edits, so it is never deleted.

**Test.** `a_plan_is_not_written_under_the_log_of_another`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** The planner must close the file first. The answer is still printed, and a saved run is kept.
