# A long reach stalled in probing, and outlived its cancel

Class 4. Fixed.

**Seen.** 6,000 premises with a reach of 300 m had no bound after ten minutes, and a peer went on working after `cancel`.

**Cause.** 2,020 sites near the exchanges listed every point within their reach: 8.3 of the file's 8.4 million edges. Those were trimmed only after probing,
whose guard counted wide sites and not their edges. Packing its clauses into sites compared each with all that shared a member, in quadratic time each, and never polled.

**Fix.** Insides are trimmed before all else (`reduce/insides.rs`). A map whose edges still belong mostly to giant sites is not probed. Making and packing clauses poll the stop,
and a test for a subset is a binary search. See [wide reaches](../wide-reaches.md).

**Test.** `sites_that_list_their_insides_keep_only_their_rims_and_are_still_probed`, in `steiner/src/reduce/insides.rs`.
