# A second phase that 0.3 wrote rents its own trench

Class 1. Fixed.

**Seen.** Three phases dig 300 m each, at 1 a metre, and `existing` costs 0.5. Given only a second phase from 0.3, the third pays rent on the first's trench, and so costs more than 300.

**Cause.** A plan's `new` cable becomes `own_trench` when it is read. What was `existing` in it already must bear that mark, and 0.3 wrote none:
the first phase's trench and a rented duct are both just `existing`. Taking all of it for one's own would make rented duct free.

**Fix.** The file is ambiguous: 0.3 writes the same attributes for a trench as for a duct that was copied from the road. So where `own_trench` would change such a cable's price, and no other file has that cable, the import is refused.
It asks for the earlier plans, the layer of duct, or that attribute. Cable that had no class was no trench, and is not asked about.

**Cost.** A first phase from 0.3 on rented duct that has a class needs its layer of duct too.

**Test.** `a_second_phase_of_0_3_is_refused_unless_the_first_is_given_too` in `crates/maps/tests/imports/trees.rs`.
