# A large place with a reach never converged

Class 4. Fixed.

**Seen.** Regions with a reach stayed 0.01 to 0.03% open, in places that grew to 150,000 rows. We had blamed doubts that multiply.
But a place's saddle value ran off far above its bound, and rows were still violated by a half after twelve rounds.

**Cause.** In a place, an arc along a chain has a variable if something outside has charged it, even if it is in no row. An arc's new value was read from the shard whose *rows* hold it,
and otherwise from the first. So on several shards those arcs kept their old values, and raised the arcs before them again after each run. Small places have one shard.

**Fix.** An arc is read from a shard that moves it (`lp/gradient.rs`).

**Test.** `steps_on_several_shards_move_the_arcs_that_are_only_charged`, in `steiner/src/lp/case_tests.rs`.
