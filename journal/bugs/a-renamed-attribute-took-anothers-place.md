# A user's attribute was lost, or taken for ours

Class 1. Fixed.

**Seen.** Of `status` and `site_status` only one was in the plan. A road's own `crosses` was reported as a drop across a barrier. Found by the outside test of clients.

**Cause.** A prefixed name was not checked for being taken, and any cable with `crosses` counted as a drop.

**Fix.** The attribute whose name is taken gets a prefix too. Only drops and links are reported.

**Test.** `a_users_attribute_takes_no_others_place_and_is_not_taken_for_ours` in `crates/maps/tests/imports/edits.rs`.

**Cost.** None.
