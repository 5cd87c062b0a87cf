# Whether the tests of a stolen machine can fail

One outside script for a stolen machine had been passing although no peer ever took the thief's job. So all nine, and their twins here, were played against builds of 56b52dd2 with the guard taken out.

| Taken out | Outside scripts that then show their bug | Tests here that then fail |
|---|---|---|
| The canvass before an order (`answers/orders.rs`), and a late peer's purge (`vouched.rs`) | The seven in which a thief deletes a job, and the one in which he submits one | `what_a_thief_deletes_at_an_unguarded_peer_goes_no_further`, `what_a_revoked_machine_tells_an_empty_disk_goes_no_further`, two of `end_to_end/late.rs`, `no_peer_obeys_a_revoked_machine` and all five of the simulator's `tests/late.rs` |
| A founding's wait for its seeds and for a majority (`answers/founders.rs`) | The one in which a thief acknowledges a planner's job | `wiped_peers_that_are_cut_off_found_no_fleet_of_their_own`, `a_new_fleet_waits_for_the_seeds_of_every_founder` |

So each reaches its scene. The first two guards were taken out together, which does not tell which of them a script depends on.

A first try showed nothing, and wrongly: `GRIDWISE_TEST_FLAW` ignored the name `ObeysUnasked`, which was not on its list. It now panics on a name that it does not know.
