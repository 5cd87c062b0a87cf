# A revoked machine added an address of its own to every peer's list of machines, and so to Prometheus' targets

Class 3. Fixed.

**Seen.** One wiped peer heard the thief before the fleet. Every peer then listed the made-up machine.

**Cause.** Peers traded their lists with any machine that they did not know to be revoked, and passed on what they got.

**Fix.** A peer that sees news in another's list hears a quorum first, and then asks for the list again, as for [an order](revoked-machine-deletes-a-job.md). What it is sent unasked can only remove a machine.

**Test.** `what_a_revoked_machine_tells_an_empty_disk_goes_no_further` in `crates/cli/tests/end_to_end/access.rs`.

**Cost.** Without a quorum, a peer learns of no dead machine and no name from its neighbours. A thief that reaches such a peer can still take a dead machine off the list.
