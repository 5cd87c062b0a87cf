# A first phase that had served nobody was refused as cables alone

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** Phase 1 had only dug towards its sites. With the later cables and sites deleted, as the manual says, `--existing` asked for the plan's sites.

**Cause.** An exchange is no customer, so a file with only that seemed to have no sites.

**Fix.** A file that has its exchange, and whose cables name no customer, has served none. With no exchange such a file is cables alone. [Two files are read too](a-phase-in-layers-that-served-nobody-is-refused.md).

**Test.** `a_first_phase_may_have_served_nobody` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
