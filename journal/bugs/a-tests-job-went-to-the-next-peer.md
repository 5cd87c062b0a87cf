# A test's job went to a peer without the planted bug

Class 5. Fixed.

**Seen.** `a_fleet_proves_the_optimum_though_one_peer_has_a_bug_and_another_is_killed` once waited in vain for the first peer's complaint. The logs show that the second peer took the job, and proved it.

**Cause.** The test submitted before the fleet was founded, which now takes [two seconds from a boot](wiped-seeds-found-before-they-are-called.md). The client had turned to the next peer by then.

**Fix.** The test waits for the founding first. Its demands are the same. `peers_that_panic_in_two_sites_do_not_fail_a_job` then failed in what looks like the same way, and waits too. Other tests that count on the first peer of a new fleet were not searched for.

**Test.** That one, in `cli/tests/end_to_end/receipts.rs`.

**Cost.** None.
