# Search the cover, not the graph

**Problem.** Where a price list makes a district a covering problem, every LP bound is ten or more hubs short at the root, so
the search is long whichever is used. The flow bound takes milliseconds a node. The star bound takes 200 µs, and holds only if no
edge joins two non-terminals: three such edges, or one `replacement`, ruled it out.

**Choice.** Turn the graph once into a weighted set cover that bounds every tree from below, on any graph
(`bound/cover/model.rs`). A decision removes rows, so deep nodes are tiny. Each node bounds both children of eight vertices at
once, one child in each vector lane. The checker needs no new rule: rows are cuts or feed prices.
