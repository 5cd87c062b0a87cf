# Two roads on one line were two routes

Class 1. Fixed. Found by the outside test of bids, and that of formats.

**Seen.** A street that was drawn twice, as a road and as a footway, or in two files that round its points differently, carried both routes of a protected site. The plan was `optimal` at 90,300 for 140,296, with `premises_dark` 0.

**Cause.** Lines were compared only if one was a duct.

**Fix.** [One pass](../trenches.md) compares every line that a ring could use with every other. A street that mostly runs beside a cheaper one, and has a way round, gives way.

**Test.** `a_second_line_in_a_street_is_no_second_route`, `a_tunnel_under_a_street_is_a_second_route` and `no_spade_darkens_a_site_that_a_plan_calls_protected`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** A pavement within 3.5 m of its street carries no through cable in a plan with protected sites. The pass's time is on its page.
