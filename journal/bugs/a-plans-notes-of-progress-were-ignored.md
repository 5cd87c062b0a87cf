# What a planner had noted of the works in a plan was ignored, or misread

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** A plan got a column `built`, with yes and no. As `--existing` all of it was free, without a word, even with `--column status=built`. If its cables' `status` was changed to `built`, the next quarter rented its own trench and paid every connection again. If some were changed to `planned`, the sites beyond them counted as connected.

**Cause.** A cable was either a plan's, and then built whatever it said, or it had another `status`, and was then no plan's. Fees were settled before any status was read.

**Fix.** A cable with `premises_beyond` stays a plan's. Its `status`, a column of yes and no for being built, and a named column are read as any layer's are (`read/tags/progress.rs`). What its road said of itself still does not count. Sites beyond an unbuilt cable owe their fees.

**Test.** `cable_that_is_noted_as_unbuilt_is_still_to_pay_with_its_connections` and `a_plan_that_is_marked_as_built_is_still_a_plan` in `crates/maps/tests/imports/progress.rs`.

**Cost.** `new` beside `built` is refused until `--built` says which. An overwritten `status` no longer tells a trench from a duct, so it is refused where that decides a rent. A column under another heading had to be named, until [plans listed their roads' columns](a-note-of-progress-is-told-by-its-heading.md).
