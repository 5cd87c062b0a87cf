# Peers showed different optimal trees of one job, and one was on a single disk

Class 2. Fixed. Found by the outside test of large jobs.

**Seen.** A peer was cut off for a few seconds, and both sides proved the job. From then on it showed its own tree and the others theirs, all `by_quorum`. `may-wipe` let its disk go, and the tree with it. It also needed no fault where two sites found equally cheap trees within a round trip.

**Cause.** A mark named a tree by its cost. So a keeper with any tree of that cost voted for the asker's, and nothing ever compared the two. The page's cached plans and a country's `edition` went by the cost too.

**Fix.** A mark names its tree by digest, and [a ballot chooses one](../one-tree.md) before any is shown. Plans and editions go by that digest. A tree that 0.6 had stored as acknowledged beats any new find, and [races only its like](a-late-disk-of-0.6-replaced-a-shown-tree.md).

**Cost.** A second synced write and round trip for each tree that is shown. Records have format 13. A fleet whose disks hold rivals shows just one of them from the upgrade on, so the other's edges change once.

**Test.** `answers/model/ties.rs` in `protocol`, `ties` in the simulator, and `disks_of_0_6_that_hold_rival_trees_settle_on_one` end to end, on disks that 0.6 wrote. The simulator's `reads` and `durability`, and `one_tree` of `history`, now compare edges. The old flaw is planted as `NamesTreesByCost`.
