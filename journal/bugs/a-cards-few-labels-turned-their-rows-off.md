# A rate card that labels a few rows had those off

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `track,Soft dig,2` under `class,name,price`, beside rows with no name, priced no track. A plan of 632.07 cost 1154.45, and only a count of findings told. So did `T1` under `ref`, and `1` under `id`, which 0.4 refused.

**Cause.** [The fix for a street that the map lacks](a-tariff-for-a-street-elsewhere-was-refused.md) took a column for a condition if half the rows for classes left it empty, and any digit for a road's number.

**Fix.** That count is no sign, and is gone (`price/labels.rs`). Without an exception to a plain row, each value must look like one road: a proper name that is not of a kind of road, as `Farm Road` is, or a `ref` such as `B 12`, or one on a row that forbids.
Any other is refused, with the row and both remedies. [One case is left](a-label-like-a-street-turns-a-tariff-off.md).

**Test.** `a_card_that_labels_only_a_few_rows_has_none_off` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** A class's only row is refused if it prices a road such as `Anger` or `A38` that this map lacks. Add the same row with that cell empty.
