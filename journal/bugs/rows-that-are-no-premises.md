# Rows of an address file that are no premises were served

Class 1. Fixed. Found by the outside test of files.

**Seen.** The plan dug 2 km to number 99999, which in France is a street with no addresses. An address with two positions paid twice.

**Cause.** Every row was a premise.

**Fix.** Such rows stay in the plan, unserved and with no premises, and a note lists them. Any other repeat of a publisher's id is refused. See [the design](../reading-files.md).

**Test.** `a_french_row_that_is_no_address_of_its_own_is_no_premise` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** Such a row needs `required` to be served.
