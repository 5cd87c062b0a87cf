# A later phase paid no rent for leased duct

Class 1. Fixed.

**Seen.** Duct that a tariff priced by its `status` or `kind`, or by an attribute that the first quarter's tariffs had not asked for, was free once the first plan was given as `--existing`. Found by the outside test of bills, curves and variants.

**Cause.** A plan holds a copy of each duct that it uses. The copy had `road_status` for `status`, and only the attributes that had priced it. No row fitted it, so it was a second, free cable.

**Fix.** A plan keeps all attributes of cable that no plan dug, and they get their names back when it is read. Where a layer of cable lies under such a copy, the layer alone counts, with a note. Keeping the attributes would not have been enough: plans of 0.4 lack them, and a duct may have changed hands.

**Test.** `a_plan_that_is_given_back_costs_only_its_rent` and `a_duct_pays_this_quarters_rent_by_any_of_its_attributes` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** A plan has more columns, and a cable ends where its duct's attributes change. Of two ducts on one line, both layers must be given if either is.
