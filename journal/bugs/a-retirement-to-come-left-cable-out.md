# Cable that is to be retired in 2045 was dug again

Class 1. Fixed. Found by the outside test of the fixes for clients and connectors.

**Seen.** With `retire_date` 2045-06-30, or 2099-12-31 for never, live cable was counted among those "not in service", and the plan paid for a new trench. Beside `operational` the file was refused. 0.4 had both right.

**Cause.** [The fix for dates of removal](a-date-of-removal-left-cable-free.md) took every date for a past one.

**Fix.** Only a date before 2027, the year of this release, is surely past. With any other, a status decides, and without one `import` asks. A clock would spare the question, but the same files would then give another instance on another day.

**Test.** `a_retirement_that_may_be_to_come_is_not_taken_for_past` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** Cable with no status that was retired in 2027 or later takes an option. So does a date whose year is not plain, such as a count of days.
