# After a blackout, a keeper could send long votes abroad for a moment

Class 5. Fixed.

**Seen.** `votes_in_a_large_fleet_do_not_each_carry_the_epochs` failed on 4 of the draws 101 to 130, among them 103, and at a2d687eb on one. There one keeper sent 72 votes with its epochs, from 0.55 to 0.82 s after the boot, where the test allows 19. No answer was wrong or refused.

**Cause.** A vote only named its epochs if it went through the gateways. That keeper had yet to hear of more than 16 live peers of its 18, and so took its site for a small one, whose votes go directly and are always whole.

**Fix.** A vote or a canvass for another site names its epochs if the keeper's roster has more than 16 members at home, heard or not (`is_site_large`). The roster is on the disk, so that holds from the boot. Routes and roles still go by the live peers.

**Test.** `nor_do_those_of_a_keeper_that_has_yet_to_meet_its_site` in `sim/src/tests/thin_links.rs`. Both tests pass on the draws 101 to 111.

**Cost.** A site that has shrunk to 16 peers or fewer still counts as large until its dead are forgotten, after ten minutes. A read there may take one more round trip while the keepers change.
