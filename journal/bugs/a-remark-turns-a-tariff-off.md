# A column of remarks turned its rows of tariffs off, with only a warning

Class 1. Fixed.

**Seen.** With the headings `class,Bemerkung,price`, the row `main,neu,5` priced nothing. Main roads cost what `*` did, and the plan was called optimal.

**Cause.** Every unknown heading is an attribute, and no road had this one. One sheet often serves many maps, so that alone is no mistake.

**Fix.** The import is refused where the two readings differ and the sheet does not show which is meant (`refuse_remarks` in `roads/tariffs/tally.rs`). A column is surely a condition if it is all that sets a row apart from another, or if it is a usual attribute such as `surface`. It does not matter in a row for a class that the map lacks, nor in one for any road where each has a row of its own. That last was refused at first.

**Test.** `no_row_is_turned_off_by_what_may_be_a_remark` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** A sound row for an unusual attribute that no road of this map has is refused, until the sheet has the same row without it. Remarks under a heading that some road does have, such as `name`, are [another bug](a-tariffs-label-turned-it-off.md).
