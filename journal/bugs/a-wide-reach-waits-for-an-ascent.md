# A town with a wide reach waited for an ascent

Class 4. Fixed.

**Seen.** The outside test of the saved roots, before any release had it. On one thread, Aachen with a reach of 200 m still had a bound of 0 after 50 s, and no draft, so `--resume` began the same wait again. Release 0.4 has a bound after 3 s.

**Cause.** The fix of [another stall](a-town-with-duct-stands-still.md) left the tolls out when it judged whether a dual ascent must stand in for the shown bound. So one ran after the LP's first turn, counted as free. Among sites with a wide reach it takes far longer than the LP's rounds.

**Fix.** That part is undone. The LP's own witness gives the first bound.

**Test.** steiner: `no_ascent_holds_up_a_race_whose_tolls_are_shown`.
