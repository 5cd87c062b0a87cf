# `plan` forgot that costs were rounded

Class 5. Fixed.

**Seen.** The answer that `plan` made of a stored plan had no `rounded`, so `check` called it wrong. Found by the outside test of clients.

**Cause.** That part of the head was not read.

**Fix.** It is read.

**Test.** `a_stored_plan_still_says_how_its_costs_were_rounded` in `crates/maps/tests/imports/edits.rs`.

**Cost.** None.
