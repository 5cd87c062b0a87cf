# Two bridges that fork just where two roads meet are taken to pass over them

Class 1. Cannot be fixed.

**Seen.** Two roads and two bridges all end at one position of a layer. The bridges are joined to each other, and so are the roads, but the plan goes round: 2,200, for 800. The report has a `bridge` finding there.

**Cause.** Two levels are left apart where each has two arms (`flyovers` in `join/meetings.rs`), since many layers cut every line at every crossing, bridges included.

**Fix.** None can tell the two apart. Such a layer has the same four lines for one bridge that bends above a road, and to join those gives a plan that cannot be built.
So they stay apart, and the report says where. An `.osm.pbf` says which nodes are junctions, and does not have the fault. In a layer, draw a metre of road from the junction to the fork.

**Test.** An expected failure: `two_bridges_that_fork_where_two_roads_meet_are_joined_to_them`, in `crates/maps/tests/imports/streets.rs`.

**Cost.** None.
