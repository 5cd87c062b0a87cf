# A connection was paid twice, or not at all

Class 1. Fixed.

**Seen.** A house that kept its id and name paid again after a move of 4 m. With a plan's cables alone, a new house a kilometre away paid nothing, since it had the same row number. `--existing q3.gpkg:sites` was refused. Found by the outside test of bills, curves and variants.

**Cause.** `compare`, a plan's sites and a plan's drops each had a rule of their own for when two sites are the same.

**Fix.** All use `plan/twins.rs`. A drop stands for a customer at its end. A plan's layer of sites is taken by itself.

**Test.** `a_fee_is_paid_once_by_the_same_site_and_not_for_its_namesake` and `a_plans_geopackage_may_be_given_layer_by_layer` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** `compare` matches sites on one thread.
