# A tariff's `name` or `source` turned its row off

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** A sheet had the headings `class,price,name`. No row fitted, every road got the dearest price, and the optimum of a town rose by 27%. Only a count of findings told.

**Cause.** Remarks were looked for only under headings that no road has, and roads have names.

**Fix.** A `name`, `ref`, `id`, `code`, `source` or `type` by which no row fits any road is doubted in the same way. To doubt every such column would refuse a rent for an `owner` who has no duct on this map.

**Test.** `a_tariffs_label_is_no_condition_though_roads_have_such_a_tag` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** A class's only row was refused if it is for a street that this map lacks. [That is mended](a-tariff-for-a-street-elsewhere-was-refused.md).
