# A tariff's `any` or `all` turned its row off

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `track,any,never` under `class,surface,price` forbade no track. `track,other,2` priced none if the sheet had a row for anything. Only a count of findings told.

**Cause.** The word was taken for a value that this map lacks.

**Fix.** Under `class`, `surface` and the like, which have no such value, `any`, `all` and their like in other languages match anything (`price/blanks.rs`). Under `crosses`, beside a plain row, they mean `yes`.
Under other headings they have two readings, as `other` has, and the sheet is refused if no road has the word and a price depends on it.
So is a word in any language that fills a whole row of a sheet with no `*`. [One that the sheet does not give away](a-word-for-anything-turns-a-tariff-off.md) is still a value.

**Test.** `a_word_for_anything_turns_no_row_off`, `a_word_for_anything_may_be_a_roads_own` and `to_cross_any_barrier_is_to_cross_one` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** A class's only row is refused if it is for the value `other`, on a map where no road has that. Add the same row with `*`.
