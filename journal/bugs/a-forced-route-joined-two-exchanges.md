# With capacities, a forced route overfilled an exchange, or was paid for and not laid

Class 1. Fixed. Found by the outside tests of bids and of rules.

**Seen.** `what-if --force` gave an `optimal` plan with 9 premises on an exchange of 6. Where no plan had the route, it gave one that paid for it and lacked it.

**Cause.** A forced edge is made free, and its ends terminals. That lays it only if two trees may be joined. With capacities the solver fed its ends from two exchanges, and the drawing then added the route.

**Fix.** With capacities the route is contracted: the other edges at its ends all lead to one end, and the legend keeps their true ends for the plan and for later variants (`model/ties.rs`). Forced routes that join two exchanges are refused. A variant that 0.6 wrote is solved only once its route is forced again, and its old plan is refused if two trees have the route's ends.
The first version took a candidate town for an exchange even where it stayed closed, and so cut off a route through it. It also still solved the variants of 0.6. The outside test of these fixes found both.
A new line in the Exchanges section would have kept the file's numbers true, but the relaxation, the checker and four heuristics would each have had to learn it. To refuse `--force` would have taken away what mostly worked.

**Cost.** Such a variant's answer names a moved edge by its ends in the file, and not on the ground.

**Test.** `with_capacities_a_forced_route_is_in_one_exchanges_tree`, against brute force, the two after it and `a_forced_route_may_lead_through_a_town_that_is_not_opened`, in `crates/maps/tests/imports/gate.rs`. The end-to-end `gate.rs` has a variant that 0.6 wrote.
