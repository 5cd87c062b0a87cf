# A new tariff for one class also repriced every road that had none

Class 1. Fixed.

**Seen.** With a sheet that priced only lanes, at 2, `--tariff lane=9` put paths and drops at 9 too. The difference was 7,140 for 3,500, and called proved.

**Cause.** What has no row costs as much as the dearest row, which was worked out anew.

**Fix.** The first change records that price in the variant's tariffs.

**Test.** `a_new_tariff_leaves_alone_what_has_none` in `crates/maps/tests/imports/variants.rs`.

**Cost.** Here a variant differs from an import of the changed sheet, on purpose. So it does for a drop across a forbidden main road, which keeps the original's dearest price.
Otherwise to forbid the dearest class would make such drops cheaper (`forbidding_the_dearest_class_makes_no_drop_across_it_cheaper`).
