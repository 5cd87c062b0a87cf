# The table of `compare` proved a later quarter a saving

Class 1. Fixed. Found by the outside test of bids.

**Seen.** A quarter whose bill had a margin of 700 had 90,700 in the table. One that built nothing had a proved `cost_change` of -50,600.

**Cause.** The margin counted the revenue of earlier plans' sites. That one plan builds on another changed only the sentence, only in one order of the two, and never at a peer.

**Fix.** The margin is the bill's. If only one of two plans builds on an earlier one, their changes are blank and unproved, in every form.

**Cost.** None.

**Test.** `a_later_quarter_has_its_own_margin_and_is_no_change_from_the_last` in `crates/maps/tests/imports/gate.rs`.
