# To cut a road where it crosses another joins the two

Class 1. Cannot be fixed.

**Seen.** With its ways cut at every node, Andorra's optimum falls by 0.007%, or by 0.056% with existing cable. Nearly all of that comes from 28 nodes within 0.2 m of another line.
Found by [the measurements of redrawn maps](drops-depend-on-where-ways-are-cut.md).

**Cause.** A line that ends within 0.2 m of another is joined to it, and one that merely crosses is not. A cut makes two ends.

**Why no fix is possible.** Two side streets that end on a main road from either side are the very same file as one street that crosses it and was cut there. The first must be joined.
So the cut and the uncut file agree only if every crossing is joined, since a line can be cut anywhere. That would join each bridge that is not marked as one to the road below it.
To refuse such ends would refuse most layers. The report lists both cases, as `joined` and `crossing`.

**Test.** `a_road_costs_the_same_when_it_is_cut_where_it_crosses_another` in `crates/maps/tests/imports/streets.rs`, an expected failure.
