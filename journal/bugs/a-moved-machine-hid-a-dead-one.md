# A dead machine left the list when a live one moved to its address

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** Of four machines with the shared file one was dead. Another restarted at its address, and the list had three, all well.

**Cause.** Any live peer at the address passed for the dead one, wiped.

**Fix.** A machine's entry says where its disk first ran, and it takes a dead one's place only there.

**Cost.** None.

**Test.** `a_machine_that_moves_to_a_dead_ones_address_does_not_take_it_off_the_list` in the end-to-end `monitoring.rs`.
