# A tariff's word for "any" in an unlisted language turned its row off

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `track,yoyote,2` beside `*,*,9` prices no track. `import` and the answer say that a tariff prices nothing.

**Cause.** The word is taken for a value. [It is not](a-tariffs-any-turned-its-row-off.md) if it is listed, also [in a phrase](a-tariffs-list-or-plural-priced-nothing.md), or fills a whole row, or [stands in a row for drops](na-in-a-tariff-has-two-readings.md).

**Fix.** But for that word, the sheet is the same as one with `track,Schotter,2` on a map with no such track. So both are [asked about](../asking-once.md), if a price depends on it, and the lists of such words are gone.

**Test.** `an_unknown_word_for_anything_turns_no_row_off` in `crates/maps/tests/imports/blanks.rs`.
