# One layer of a plan, or one with edited figures, was proved

Class 1. Fixed.

**Seen.** `sites.geojson` alone was proved to spend 0. A plan whose premises were edited stayed proved. Found by the outside test of clients.

**Cause.** Each layer's file is sealed under the whole plan's head, and the seal covered only places, costs and revenues.

**Fix.** One layer has no spend and proves nothing. The seal covers the other figures too. That of 0.4 is still accepted.

**Test.** `one_layer_of_a_plan_has_no_spend_and_proves_nothing` in `crates/maps/tests/imports/edits.rs`, and `a_plan_with_any_figure_edited_proves_nothing` there.

**Cost.** Release 0.4 takes a newer plan for an edited one.
