# A tariff's label that looks like a street turned its row off

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `track,Green Lane,2` under `class,name,price` prices no track, where that is what the card calls its tracks. `import` and the answer say that a tariff prices nothing.

**Cause.** It is taken for a street that this map lacks. So is any label in a column where another row names a road that is here, or is an exception to a plain row. [Other labels are refused](a-cards-few-labels-turned-their-rows-off.md).

**Fix.** Many towns have a Green Lane, and the sheet that gives it a price of its own has the very same bytes. So both are [asked about](../asking-once.md), and the lists of streets' names are gone.

**Cost.** [A sheet that names a street elsewhere](a-tariff-for-a-street-elsewhere-was-refused.md) needs `--as-written`.

**Test.** `a_label_that_looks_like_a_street_turns_no_row_off` in `crates/maps/tests/imports/pasted.rs`.
