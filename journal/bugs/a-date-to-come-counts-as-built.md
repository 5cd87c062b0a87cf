# A date that is yet to come, under `built` or `install_date`, counted as built

Class 1. Fixed. Found by the outside test of [the fix for notes of progress](a-note-of-progress-is-told-by-its-heading.md).

**Seen.** A plan's cable with a target date under `install_date` is free in the next quarter, and nothing is said.

**Cause.** Any date under such a heading is a yes (`read/tags/progress.rs`). An import reads no clock, so that the same files always give the same instance.

**Fix.** A date is held against today, or against `--as-of`. Cable with a date to come is left out and reported, and a date that may be on either side is asked about (`read/dates.rs`).
The same replaced the fixed year of [dates of retirement](a-retirement-to-come-left-cable-out.md).

**Test.** `a_date_that_is_yet_to_come_makes_no_cable_free` in `crates/maps/tests/imports/progress.rs`.

**Cost.** Files with dates give the same instance on another day only with `--as-of`.
