# A plan that was given back beside its layer of duct lost joints, and short drops

Class 1. Fixed. Found by the law that a plan which is given back costs only its rent: at seed 2591, and at 5 of the first 1,000 villages with duct in their fields.

**Seen.** The next quarter dug again: 666.87 for 666.09 at seed 2591, and 1,565.50 for 1,000.63 at worst.

**Cause.** Where a layer has the same duct, the plan's copy is taken out. Two things were only in that copy.

- A drop of 4 cm, which had become one node of the duct.
- A joint between two ducts that cross. It has no length, so it is no cable of the plan. The first import had linked them at a road, but only since nothing else joined them, and the plan's own trench then did.

**Fix.** A site within 20 cm of built cable needs no drop, whoever built that. Lines that touch at a road are linked whatever else joins them. Where a plan's copies turn from one line of a layer to another, both get a corner there (`import/joints.rs`).

**What failed.** To seek the links a second time, without the plan's trench, mended two of the five. To link all rented ducts that touch mended the rest, and then 5 of 2,000 further seeds failed.
Those had free ducts, or a joint that no import of the layer would make. Only the plan knows of such a one. Two in 5,000 then had a drop of just over 20 cm that was rounded to just under, so the limit has 3 cm to spare. One in 3,000 then lay on that new limit, so a site that was served has 3 cm more.

**Test.** `a_plan_that_is_given_back_costs_only_its_rent` in `maps/tests/imports/laws/quarters.rs` has those seeds.

**Cost.** A first import with existing cable may now be a little cheaper. Variants of an instance from 0.5 keep its rules.
