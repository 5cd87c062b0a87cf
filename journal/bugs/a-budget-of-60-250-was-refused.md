# A budget of `60.250` was refused on a map that costs 200

Class 5. Fixed. Found by a comparison with 0.4. It was in no release.

**Seen.** `--phases 60.250` and `--budget 60.250` were refused, on the command line and over HTTP, with advice to write a decimal point.

**Cause.** [The fix for `500.000`](a-budget-of-500-000-was-500.md) looked only at the text.

**Fix.** It is a fraction if the thousands would be over ten times what all the map's edges cost (`plan/typed.rs`). That is known before any search. Otherwise the message gives both readings.
A round figure, such as `500.000` or `1.500`, may well be more than a small map needs, so it is refused on any.

**Test.** `a_budget_is_a_fraction_where_thousands_would_be_absurd` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** None.
