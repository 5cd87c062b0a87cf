# A tariff that a row above hid was only warned of

Class 1. Fixed. Found by an outside test.

**Seen.** With `primary,,120` above `*,yes,250`, a bridge on a primary road cost 120. There was a warning, and the plan was `optimal`: 2,897,252 for 2,906,386 in Liechtenstein.

**Fix.** `import` [asks](../asking-once.md). The user moves the row, or gives `--as-written`.

**Test.** `a_tariff_that_a_row_above_hides_is_asked_about_and_the_example_has_none` in `crates/maps/tests/imports/streets.rs`.
