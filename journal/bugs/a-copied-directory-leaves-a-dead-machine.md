# A directory that was copied to a new address left a dead machine on the list

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** With the shared `fleet.toml`, the old identity stayed listed as dead.

**Cause.** A copy takes a new identity, and the list knew a machine again only by its name or address.

**Fix.** A copy notes whose it is, and since when. Once it is ready and hears a quorum, it removes that machine as an operator would, unless that has been seen since (`peer/machines.rs`).

**Test.** `a_copy_at_a_new_address_takes_its_originals_place` in the end-to-end `copied_disks.rs`.

**Cost.** A machine that is down while a copy of it starts is off the list, and not alerted on, until it returns.
