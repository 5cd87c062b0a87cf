# A plan's two layers were refused where a drop stops short of its site

Class 5. Fixed. Found by a property test of plans that are given back.

**Seen.** With a reach, `--transit` and fees, a plan's cables and its sites were given as two files. `import` asked for that plan's sites, although it had them.

**Cause.** Two layers are of one plan if a site is served at each end that the cables name. A drop that stops within reach names its site, but ends at a numbered point.

**Fix.** Such a name only needs a served site with that id (`are_served_at` in `import/customers.rs`).

**Test.** `a_plan_that_is_built_in_any_form_leaves_nothing_to_pay_again` in `crates/maps/tests/imports/laws/built.rs`, which found it, with the seed 2991.

**Cost.** None.
