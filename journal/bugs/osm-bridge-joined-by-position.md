# In an extract, a bridge was joined to the road beneath it

Class 1. Fixed.

**Seen.** Each had a node of its own at the crossing, and the plan stepped up onto the bridge: 1,020 in place of 2,020.

**Cause.** A shared position was trusted to be a shared node, after the nodes' ids had been dropped.

**Fix.** The reader lists the positions that have several nodes. There the levels decide, as in any other layer.

**Test.** `levels_of_an_extract_are_joined_by_a_shared_node_and_not_by_a_shared_position` in `crates/maps/tests/imports/formats.rs`.

**Cost.** None.
