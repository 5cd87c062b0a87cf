# `--tariff crosses:yes=never` still laid drops across a river that had a row of its own

Class 1. Fixed.

**Seen.** The sheet priced `drop,river`. The variant forbade only the railway, and "costs the same, and that is proved".

**Cause.** The new row is copied with the conditions of each row that would beat it. A row ranks by the first crossing that it names, which in the copy was `yes`, and a kind beats that.

**Fix.** The old row's conditions come first.

**Test.** `to_forbid_all_crossings_forbids_those_that_have_a_row_of_their_own` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.
