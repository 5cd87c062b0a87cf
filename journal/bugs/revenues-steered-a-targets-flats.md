# Revenues steered which flats a target's plan served

Class 5. Fixed.

**Seen.** A budget served none of ten flats if their revenues were equal, and five if they differed. Found by the outside test of bills, curves and variants.

**Cause.** With fees, sites at one place have a vertex for each revenue, and trimming cut vertex by vertex.

**Fix.** Trimming keeps or cuts the sites at one place together, as the guide says. Cutting flat by flat was built too. It gave better plans, but ones that the instance does not have, and that split sites at one place.

**Test.** `a_target_takes_all_flats_of_a_block_or_none_whatever_their_revenues` in `crates/maps/tests/imports/laws/targets.rs`.

**Cost.** A target's plan can be up to one block further from its bound.
