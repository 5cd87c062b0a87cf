# A layer with `kind` and `metres` passed for a plan

Class 1. Fixed. Found by the outside test of files.

**Seen.** Its planned cable was free.

**Cause.** Those two attributes were the whole test.

**Fix.** A plan's cable also has a plan's status, and a class or a cost. See [the design](../reading-files.md).

**Test.** `a_layer_with_a_plans_headings_is_no_plan` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** None.
