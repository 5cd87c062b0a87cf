# With a reach, a variant that changes nothing is cheaper beside a candidate

Class 1. Fixed.

**Seen.** By the outside test of rules: 1,000 for 1,007.75, and on one town "493 less, and that is proved".

**Cause.** An import gives sites their edges within reach before it adds the gates, and a variant did so again afterwards. By then the plot was no root, and passed for cable.

**Fix.** That step asks for the exchanges' own places, open or not.

**Tests.** `a_candidates_plot_is_no_cable_in_a_variant_either` and `a_change_that_changes_nothing_gives_the_same_instance`, in `maps`.
