# A drawn route that named one of its towns cost half

Class 1. Fixed.

**Seen.** The only route cost 1,000, and its plan 500.

**Cause.** A line was turned round only if it named both towns. Otherwise it ran there and back, and its cost was shared over both ways.

**Fix.** It is turned by whichever towns it names. One that ends at another town, or further from its own than it is long, is refused.

**Test.** `a_line_is_drawn_on_only_to_a_town_that_it_leads_to` in `crates/maps/tests/imports/joining.rs`.

**Cost.** A mere stub of a line with `from` and `to` is refused. A sheet takes such routes.
