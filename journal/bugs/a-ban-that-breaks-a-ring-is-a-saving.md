# A ban that breaks a ring is a proved saving

Class 5. Fixed.

**Seen.** By the outside test of bids: "banned costs 94995.35 less than ring, and that is proved".

**Cause.** The ban left one way in, so the rule gave way. Since any change may do that, a variant with a rule claimed no direction for its cost, and so nothing objected to a fall.

**Fix.** It claims its change's direction, between towns too. A cost that moves the other way is unproved, and a warning names the sites that are newly exposed or too far.
To put the exposed sites into a plan's `terms` lost: the price of protection could then hardly ever be proved.

**Tests.** `a_ban_that_breaks_a_ring_is_no_proved_saving` and `no_ban_and_no_force_is_a_proved_saving`, in `maps`.
