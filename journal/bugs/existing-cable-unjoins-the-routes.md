# Between towns, a loose existing cable kept the routes from their towns

Class 1. Fixed.

**Seen.** One free cable 5 km from everything turned a plan of 20 into `infeasible`.

**Cause.** Ends are drawn to towns only in a file with no dead ends, but routes and cable were judged as one file. A town that a cable passed also counted as joined already.

**Fix.** Routes are drawn to their towns first, as if there were no cable. Then each cable is judged by its own ends.

**Test.** `existing_cable_keeps_no_route_from_its_town`, `a_loose_cable_keeps_no_other_cable_from_its_town` and `existing_cable_never_makes_a_way_dearer` in `crates/maps/tests/imports/joining.rs`.

**Cost.** None.

**Tried.** Counting dead ends by file was not enough. The random test found that ties between equally near lines fell by the index's order, and that a cable's neighbouring vertex could veto a route's join. Judging all cables together was not enough either: a second one with a loose end raised the optimum of 34 of 300 random maps. One of them still rises, [as the documents allow](a-nearer-line-takes-a-drop-away.md): a town was joined to a cable 46 m off only while it met no line, and the new cable starts at it.
