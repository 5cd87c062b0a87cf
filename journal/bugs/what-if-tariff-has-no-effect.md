# A variant's new tariff lost to the old rows

Class 1. Fixed.

**Seen.** `crosses:river=101` "changed nothing", where the truth was 1,000 more. Its twin is `what-if-refuses-a-listed-class`: under `*,never`, no class could be repriced. And with `--snap`, a variant lacked a link that a new import had.

**Cause.** The new row went last among its equals. Any forbidding row with fewer conditions refused it. Links were copied from the original.

**Fix.** A row with an attribute goes before its equals, and one for a class keeps that class's exceptions. It is refused if it prices nothing, or if the row that held for its roads forbade some. Links are found anew from the streets.

**Test.** `a_variant_has_the_links_of_a_new_import_and_a_new_row_holds` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** The recipe no longer lists where links end.
