# Two costs over different sites were compared, "and that is proved"

Class 1. Fixed.

**Seen.** Of two imports, the one whose tariffs had put a farm out of reach was "cheaper, and that is proved". The same went for a variant whose longer reach took in a site that had been left out.

**Cause.** A difference was proved if both statuses were `optimal`. Nothing asked what each cost was over.

**Fix.** A plan has `terms`, a digest of the sites in its problem, by place, with their revenues and exchanges. A variant lists the hashes of the instances that it was made of. A difference is proved if the terms are equal, or if both go back to one original, since then every change of sites was asked for. A variant that takes in a site unasked warns of it, and lists no ancestors.

**Test.** `costs_over_other_sites_prove_nothing_unless_that_was_the_change` in `crates/cli/tests/end_to_end/what_if.rs`, and `a_site_that_comes_within_reach_unasked_makes_the_difference_unproved` in `crates/maps/tests/imports/variants.rs`.

**Cost.** Two quarters with different sites still show their difference, but as unproved, and a table shows none.

**Tried.** Keeping such a site out of the variant would keep the costs comparable. But a planner who lengthens the reach wants it served, and an import would serve it.
