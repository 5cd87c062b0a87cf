# A directory that was copied to a new address left a dead machine on the list

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** With the shared `fleet.toml`, the old identity stayed listed as dead.

**Cause.** A copy takes a new identity, and the list knew a machine again only by its name or address.

**Fix.** A copy notes whose it is, and since when. Once it is ready and hears a quorum, it removes that machine as an operator would, unless that has been seen since (`peer/machines.rs`).
At first a sighting in the very next second counted as one since. Rounding alone can give that date, so a copy that began at once left the dead machine for good, and the test failed now and then. It now allows 2 s.

**Test.** `a_copy_at_a_new_address_takes_its_originals_place` in the end-to-end `copied_disks.rs`, and `an_original_that_stopped_just_before_its_copy_began_has_moved` in `machines.rs`.

**Cost.** A machine that is down while a copy of it starts is off the list, and not alerted on, until it returns.
