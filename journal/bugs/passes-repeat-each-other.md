# A site that lacked twenty jobs compared each of them eight times

Class 5. Fixed.

**Seen.** `catching_up_costs_what_is_missing` went over its limit of traffic between sites on about one draw in ten.

**Cause.** Both ends of each of a site's four links abroad begin a pass at once. All walked the ids in the same order and at the same pace, so none ever came to a span that another had mended.

**Fix.** Each pass has an order of its own, from the two peers' ranks (`spread/catch_up/passes.rs`).

**Test.** That one, unchanged.

**Cost.** None.
