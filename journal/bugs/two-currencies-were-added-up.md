# Two currencies were added up

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Revenues in `CZK` or `£` were set against tariffs in `EUR`, unsaid. `10 USD` and `10 CAD` passed in one column if `$10` stood above them.

**Cause.** A currency was compared only with the first of its own column.

**Fix.** Each is compared with every other of the import, and two that differ are refused.

**Test.** `two_currencies_are_not_added_up` in `crates/maps/tests/imports/exports.rs`.

**Cost.** None. An amount whose text names no currency is still taken to be in that of the others.
