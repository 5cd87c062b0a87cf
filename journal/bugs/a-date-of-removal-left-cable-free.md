# Cable with a date under `decommissioned` was free

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** With `yes` under `abandoned` a cable was left out. With `2021-04-01` there, or under `date_retired`, it was free.

**Cause.** Such a column counted only if it had a yes or a no, since `planned` and `installed` have dates on built cable too.

**Fix.** Under a heading for the end of a cable's use, a date means that it is gone. The dates that databases write for none are blanks.

**Test.** `a_date_of_removal_says_that_cable_is_gone` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** At first [a retirement still to come](a-retirement-to-come-left-cable-out.md) counted too. Beside a status that says built, a past one is refused until the column that counts is named.
