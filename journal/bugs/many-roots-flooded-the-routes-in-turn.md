# Many roots flooded the routes in turn

Class 4. Fixed. Found by a review of the checker, before any release had it.

**Seen.** With a longest route, `check` took 25 s on a contrived file of 1.5 MB.

**Cause.** [Each root searches by itself](../a-countrys-head.md), in steps of a quarter. Where thousands of roots each reach one hub a little sooner than the last, each searches all that lies behind it.

**Fix.** The searches count their arcs. Past 16 times the graph's, one plain search does the rest. The solver and the import do likewise.

**Test.** `roots_that_outbid_each_other_do_not_each_search_everything`, in `crates/proof/src/network.rs` and `crates/steiner/src/shortest.rs`.
