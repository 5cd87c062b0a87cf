# A filtered plan in two layers was refused

Class 5. Fixed. Found by the outside test of the fixes to plans, before any release had it.

**Seen.** With fees, the cables and the sites of a plan's first phase were refused as two files, with the advice to give the sites. So were a plan's cables in two files, beside its sites. 0.4 read both.

**Cause.** Sites went with cables only if the premises at every end agreed. Otherwise the cables counted as [alone](cables-alone-pay-some-fees-again.md).

**Fix.** All cables are first tried together. And no fee is in doubt if the sites include all that the cables name, by id and place. Where those name none, each served site must be at one of their ends (`import/customers.rs`).

**Test.** `a_plans_layers_may_be_filtered_or_split` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** Layers that still cannot be matched are refused, such as the split cables of a plan from 0.3, whose ends have no ids. The refusal advises one file.

**Tried.** To take any sites that are all served at the cables' ends. An earlier quarter's then passed for a later one's, and seed 60 of `a_plans_cables_alone_cost_what_all_of_it_does_or_are_refused` paid two fees again.
