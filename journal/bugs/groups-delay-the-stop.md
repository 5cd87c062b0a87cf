# With many groups along a road, a solve ran far past its time limit

Class 4. Fixed.

**Seen.** With 100,000 groups, a limit of 4 s had not ended a run after 70 s. A like file took 1.2 GB for 0.4.

**Cause.** Before each ascent, the search for what each group encloses looked for no stop. Each list also kept the room of all that it had tried.

**Fix.** `Sites::new` asks before each group, and the lists are shrunk.

**Test.** `a_stopped_ascent_does_not_look_for_what_each_group_encloses` in `steiner/src/bound/dual_ascent.rs`.

**Cost.** None.
