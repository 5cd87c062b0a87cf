# With `--transit` and no exchange, a reach took away the plan of one site alone

Class 1. Fixed.

**Seen.** Three sites had revenues of 1,500, 100 and 100, and no cable paid. The plan was the first site alone, at 200. With a reach of 50 m it was no site, "optimal" at 1,600. A second model of `docs/guide/roads.md`, in Python, found it on random maps.

**Cause.** A site that cable may pass through is a plan by itself, as a town is. The required leaf that [holds a plan for several sites to the roads](a-drop-through-a-site-met-no-road.md) held that plan to them too, on the maps that needed the leaf.

**Fix.** The leaf may also be served from a vertex that has a free edge to one such site, and leads nowhere else (`anchor` in `roads/spurs.rs`).

**Test.** `a_site_that_cable_may_pass_through_is_a_plan_by_itself_with_a_reach_too`, in `crates/maps/tests/imports/drops.rs`.

**Cost.** On those maps, a vertex and two edges for each such site.

**Tried.** The same model found `--transit` plans a little too dear beside existing cable: 1,386, for 1,365. That was the model's fault. It had links from the far end of other links, and without those it agrees.
A link begins at a crossing or a vertex, and `docs/guide/roads.md` now says so.
