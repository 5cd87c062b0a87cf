# A `Study` refuses a variant that outgrows the unit of its first plan

Class 5. Open. Found by the outside test of [the fix for huge floats](python-refuses-huge-floats.md).

**Seen.** In a study of weights near 1, a route that is forced at a price of 1e27 is refused with "cost overflow". Nothing is lost, and a new study of the changed graph solves it.

**Cause.** The commands compare a study's plans in one unit, which its first plan chose.

**Fix.** None has been tried. Every earlier plan's instance and answer would have to be written anew in the larger unit.

**Test.** `test_a_variant_may_outgrow_the_unit_of_its_study` in `tests/test_callers.py`, an expected failure.

**Cost.** None.
