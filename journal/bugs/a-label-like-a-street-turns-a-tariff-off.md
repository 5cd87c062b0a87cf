# A tariff's label that looks like a street turns its row off

Class 1. Cannot be fixed. Found by the outside test of the readers' fixes.

**Seen.** `track,Green Lane,2` under `class,name,price` prices no track, where that is what the card calls its tracks. `import` and the answer say that a tariff prices nothing.

**Cause.** It is taken for a street that this map lacks. So is any label in a column where another row names a road that is here, or is an exception to a plain row. [Other labels are refused](a-cards-few-labels-turned-their-rows-off.md).

**Why it cannot be.** Many towns have a Green Lane, and the sheet that gives it a price of its own has the very same bytes. One sheet serves many maps, and [to refuse that one](a-tariff-for-a-street-elsewhere-was-refused.md) was a bug too.

**Test.** `a_label_that_looks_like_a_street_turns_no_row_off` in `crates/maps/tests/imports/pasted.rs`, an expected failure.
