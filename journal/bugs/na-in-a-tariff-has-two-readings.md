# `NA` in a tariff had two readings

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** An `NA`, `NULL` or `-` that meant a blank turned its row off if its column also had a `*` or an empty cell. `None` and `—` always did. A real `NA` among `EMEA` and `APAC`, with no such cell, matched anything.

**Cause.** The sheet alone does not always say which is meant, and the reader guessed.

**Fix.** Where it does not, both readings are kept (`price/blanks.rs`). Each road, cable and kind of drop is priced both ways, and the import is refused if any price differs.
A word is a value where the sheet has the same row without it, so there is a way to say either. Any word that a row for drops asks for is in doubt too, since drops have no attributes. That finds `any` there with no list, and [other rows were mended later](a-tariffs-any-turned-its-row-off.md).

To ask only the roads fails both ways: R writes `NA` in their blanks too, and a town outside the region has none.

**Test.** `a_word_with_two_readings_is_refused_where_they_differ` and `a_sheet_with_some_blanks_respelt_costs_the_same_or_is_refused` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** A sheet with a real `NA` mostly needs a row for the rest. With a doubtful word, lines are priced twice.
