# A ban by place took every route over that place, and named one

Class 1. Fixed.

**Seen.** Two routes between towns passed one spot. A ban there said "ban a to b", removed both, and cost 1,000 for 30. A sibling: where ids are numbers, one that no town had was taken for a vertex's number, and so for another town.

**Cause.** All edges as near as the nearest were taken, which is meant for cable that lies on its road.

**Fix.** Between towns, a place that routes with different ends pass is refused. `A:B@LAT,LON` names one, and is what a click on the page sends. A vertex's number needs a `#` if any id is a number, and a text that can be split into two ids in two ways is refused.

**Test.** `a_change_that_could_mean_two_routes_or_towns_is_refused` in `crates/maps/tests/imports/towns.rs`.

**Cost.** A route with no cable that lies under another cannot be forced by a click.
