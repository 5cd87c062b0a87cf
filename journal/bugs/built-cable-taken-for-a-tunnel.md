# An earlier plan's cable was taken for a tunnel

Class 1. Fixed.

**Seen.** A new site 10 m from a built cable cost 500 in place of 10, if a few metres of its street had `tunnel=building_passage`.

**Cause.** A plan lists differing values as `;building_passage`, and that unknown word meant yes.

**Fix.** Each value of such a list is read, and a cable is a bridge or a tunnel only if all of them say so. A run also ends where it leaves the ground.

**Test.** `a_plan_whose_street_passed_under_a_building_can_be_tapped` in `crates/maps/tests/imports/drops.rs`.

**Cost.** None.
