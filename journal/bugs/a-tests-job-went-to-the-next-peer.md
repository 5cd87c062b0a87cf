# A test's job went to a peer without the planted bug

Class 5. Fixed.

**Seen.** `a_fleet_proves_the_optimum_though_one_peer_has_a_bug_and_another_is_killed` once waited in vain for the first peer's complaint. The logs show that the second peer took the job, and proved it.

**Cause.** The test submitted before the fleet was founded, which now takes [two seconds from a boot](wiped-seeds-found-before-they-are-called.md). The client had turned to the next peer by then.

**Fix.** `peers_that_panic_in_two_sites_do_not_fail_a_job` failed in the same way. Both now give their client only the first peer, so it cannot turn. Their demands are the same.
And `Fleet::of` waits for the founding, so that no other test begins with this race.

**Test.** That one, in `cli/tests/end_to_end/receipts.rs`.

**Cost.** None.
