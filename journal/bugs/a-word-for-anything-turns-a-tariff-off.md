# A tariff's `any` or `all` turns its row off

Class 1. Open. Found by the outside test of the readers' fixes.

**Seen.** `track,any,never` under `class,surface,price` forbids no track. `import` and the answer say that a tariff prices nothing.

**Cause.** The word is taken for a value. But for that word, the row is the same as `track,paved,never` on a map with no paved track.

**Fix.** None yet. It is [refused only if a row for drops has it too](na-in-a-tariff-has-two-readings.md). To refuse every row that prices nothing would refuse a sheet that serves many maps, and a list of such words would cover only its languages.

**Test.** `a_word_for_anything_turns_no_row_off` in `crates/maps/tests/imports/blanks.rs`, an expected failure.
