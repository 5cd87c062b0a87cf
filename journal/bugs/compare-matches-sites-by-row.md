# `compare` matched sites by the numbers of their rows

Class 5. Fixed.

**Seen.** One site was dropped and another added 800 m away, and it counted none of either.

**Cause.** It matched ids, and a site with no id gets its row's number.

**Fix.** Sites are matched one to one within 3 m, those with the same id first. One that was given its id and keeps its name may have moved by 100 m (`plan/twins.rs`).

**Test.** `sites_are_matched_by_place_whatever_their_rows_and_attributes` in `crates/maps/tests/imports/plans.rs`.

**Cost.** A town whose coordinates were changed by more than 100 m shows as dropped and added.
