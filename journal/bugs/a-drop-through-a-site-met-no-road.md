# With a reach, `--transit` and no exchange, a plan could lie in a field and meet no road

Class 1. Fixed.

**Seen.** Two sites 14 m apart and 300 m from the road were served for 0, with no cable at all. It came with [drops that serve their neighbours](a-neighbours-drop-serves-nobody.md), and showed on one random map in about twenty.

**Cause.** A site that cable may pass through has a vertex for that, and its drops are cut at its neighbours' rims. Those vertices have free edges to sites, as a tip has. Only tips were kept from being a whole plan.

**Fix.** All such vertices of one site are a *spur*, and no spur is a plan for several sites by itself (`roads/spurs.rs`).

**Test.** `with_no_exchange_a_drop_through_a_site_still_leads_to_a_road` in `crates/maps/tests/imports/drops.rs`. Without `--transit`, 250 random maps agreed with a second brute force, which tries every set of drops and has exchanges too.

**Cost.** None.
