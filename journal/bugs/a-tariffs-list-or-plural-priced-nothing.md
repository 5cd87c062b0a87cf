# A tariff for `drops` or `track;path` priced nothing

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** With `drops,30`, drops cost what any road does. `premises,400` was no fee. `track;residential,2`, `Tracks`, `residential road`, `any surface` and `All other roads` fitted no road. Only a count of findings told, as in 0.4.

**Cause.** Each was taken for a value that this map lacks.

**Fix.** The classes of drops and fees may be in the plural, or have a word such as `cable` or `fee` (`price/phrases.rs`). The others have two readings, since a road may have `a;b` as its value, and a map may call a class `Tracks`.
So every line is priced both ways, [as for `NA`](na-in-a-tariff-has-two-readings.md), and the sheet is refused if no road has the cell as it stands and a price differs.

**Test.** `a_list_or_a_phrase_turns_no_row_off`, `a_list_is_a_value_where_a_road_has_it_or_no_price_depends_on_it` and `drops_and_fees_may_be_in_the_plural` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** Lines are priced twice with such a sheet. A row that is meant for roads with just that list needs a row for one of its items too, on a map with no such road.
