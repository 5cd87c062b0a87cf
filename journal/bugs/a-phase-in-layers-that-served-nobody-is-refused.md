# A phase that served nobody is refused if its layers are two files

Class 5. Open. Found by the outside test of clients and connectors.

**Seen.** Its layer of sites has only the exchange, and `--existing` asks for the plan's sites. As one file it is read.

**Cause.** An exchange is in every quarter's plan, so it does not show which cables its layer belongs to.

**Fix.** None was tried. The refusal asks for one file, which works.

**Test.** `a_first_phase_may_have_served_nobody` in `crates/maps/tests/imports/handed_back.rs`, as an expected failure.

**Cost.** None.
