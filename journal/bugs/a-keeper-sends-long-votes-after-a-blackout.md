# After a blackout, a keeper can send long votes abroad for a moment

Class 5. Open.

**Seen.** `votes_in_a_large_fleet_do_not_each_carry_the_epochs` fails on 4 of the draws 101 to 130, among them 103, and at a2d687eb on one. There one keeper sent 72 votes with its epochs, from 0.55 to 0.82 s after the boot, where the test allows 19. No answer was wrong or refused.

**Cause.** Those votes went abroad directly, and not through a gateway. So that keeper had yet to hear of more than 16 live peers of its 18, and took its site for a small one (`has_relays` in `overlay/links.rs`), whose votes are always whole.

**Fix.** None yet. A peer could go by the size of its saved roster until its site has had time to answer. That also moves the routing of messages and the roles, so it needs a campaign of its own.

**Test.** `nor_do_those_of_a_keeper_that_has_yet_to_meet_its_site` in `sim/src/tests/thin_links.rs`, an expected failure. The first test is unchanged.

**Cost.** None.
