# A date that is yet to come, under `built` or `install_date`, counts as built

Class 1. Open. Found by the outside test of [the fix for notes of progress](a-note-of-progress-is-told-by-its-heading.md).

**Seen.** A plan's cable with a target date under `install_date` is free in the next quarter, and nothing is said.

**Cause.** Any date under such a heading is a yes (`read/tags/progress.rs`). An import reads no clock, so that the same files always give the same instance.

**Fix.** None was tried. A fixed year, as [dates of retirement](a-retirement-to-come-left-cable-out.md) have, would refuse every true date of the years ahead. The clock could decide, if a date after today were only ever refused, and never priced.

**Test.** `a_date_that_is_yet_to_come_makes_no_cable_free` in `crates/maps/tests/imports/progress.rs`, which is expected to fail.

**Cost.** Leave the cell empty until the cable is built.
