# A directory that is copied to a new address leaves a dead machine on the list

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** With the shared `fleet.toml`, the old identity stayed listed as dead.

**Cause.** A copy takes a new identity, and the list knows a machine again only by its name or address.

**Why it stays.** No fix was built. `peers remove` ends it.

**Test.** `a_copy_at_a_new_address_takes_its_originals_place` in the end-to-end `copied_disks.rs`, as an expected failure.
