# A ban is proved to leave a protected site no plan, though it has another drop

Class 1. Fixed.

**Seen.** By the design review and the outside test of bids. With its drop to a ring road banned, a house 16 m from a dead end had "no plan at all, and that is proved". One of 1,146 exists.

**Cause.** Protection deleted the drops that lie behind a bridge which another drop avoids, and a variant began from what was left.

**Fix.** Such a drop is severed, and a variant mends it first. See [Lifting a rule](../lifting-a-rule.md). A file of 0.6 is imported again from its recipe, or refused if it has a ban or a forced route already.

**Cost.** One more vertex and edge for each such drop. No difference from a protected instance of 0.6 is proved.

**Tests.** `a_protected_site_whose_drop_is_banned_takes_the_one_to_a_dead_end` and `a_variant_of_what_0_6_wrote_is_right_or_is_refused`, in `maps`.
