# Two bridges that leave a road on either side are taken to pass over it

Class 1. Cannot be fixed.

**Seen.** Two roads and two bridges all end at one position of a layer. The bridges are joined to each other, and so are the roads, but the plan goes round: 2,200, for 800. The report has a `bridge` finding there.

**Cause.** Two levels are left apart where each has two arms, since many layers cut every line at every crossing, bridges included.

**What is mended.** Bridges that all lie between the same two roads, within 120° of each other, cross nothing, so they fork there, and are joined (`join/flyovers.rs`). That is the case above.

**Why the rest cannot be.** Two bridges that leave a road on either side are the very same four lines as one bridge that was cut where it crosses the road. To join those gives a plan that cannot be built,
and to refuse them would refuse every layer that is cut at its crossings. So they stay apart, and the report says where.
An `.osm.pbf` says which nodes are junctions, and does not have the fault. In a layer, draw a metre of road from the junction to each bridge.

**Test.** In `crates/maps/tests/imports/streets.rs`: `two_bridges_that_fork_where_two_roads_meet_are_joined_to_them`, and the expected failure `two_bridges_that_leave_a_road_on_either_side_are_joined_to_it`.

**Cost.** None.
