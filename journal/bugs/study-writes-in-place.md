# A `Study` wrote its instance and its answers in place

Class 2. Fixed.

**Seen.** By reading: `Study("maps/city.stp", folder="maps")` emptied its own input before it wrote it again, so a full disk would have destroyed it. Nothing in the folder was synced.

**Cause.** It did not use the package's `durable.py`.

**Fix.** It does.

**Test.** `test_a_study_does_not_write_into_the_files_that_it_replaces` in `tests/test_python_planning.py`.

**Cost.** Two syncs a file.
