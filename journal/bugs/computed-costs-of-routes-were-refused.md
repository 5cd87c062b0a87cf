# Routes with computed costs were refused

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** Costs such as 41200.512345678915 and 12.345678901234567, as pgRouting and QGIS compute them, "cannot be added exactly". No flag helped.

**Cause.** All costs are counted in the finest place that any has, and a float has 17 digits whatever its size.

**Fix.** Where that does not fit, they are rounded down so that their sum has 14 digits, and a note counts them. It is still refused if the median cost would keep under six, as beside a penalty. No file that was read before changes, so where each cost fits and a tree does not, `solve` still asks for `--round`. Revenues are not rounded here either.

**Test.** `computed_costs_lose_only_their_noise_and_that_is_said` in `crates/maps/tests/imports/towns.rs`.

**Cost.** The optimum is that of the rounded costs, as it is along roads.
