# A variant's new tariff lost to a row with more conditions, and "changed nothing"

Class 1. Fixed.

**Seen.** `drop=25` changed nothing if the sheet said `drop,no,10` under `crosses`, nor did `crosses:yes=100` beside `drop,yes,50`. Both were proved. After `track=never` the plan still used the tracks of a row `track,asphalt`.

**Cause.** The row with the most conditions holds. For drops it was only asked whether the new row fitted, and not whether it held.

**Fix.** Each line and each kind of crossing that the new row fits is looked up. It takes over from a row that only spells out the usual case, and `never` takes over from all. Any other row is an exception, which stays, and is named in the variant's words. A row that holds for nothing is refused.

**Test.** `a_new_price_beats_the_rows_that_only_spell_out_the_usual_case` and `a_class_is_forbidden_with_its_exceptions_and_repriced_with_a_word_of_them` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.
