# Five kinds of column or tariff were not asked about

Class 1. Fixed.

**Seen.** The third check of 0.6 found a sheet with `STATUS=RETIRE` served whole, cable with `comment=geplant 2034` free, a ferry with only `surface=boat` dug, a column of over 256 kinds passed over, and a tariff for `lead-in` that priced nothing.

**Cause.** Each was exempt from [the questions](../asking-once.md), as one of our own columns or as too varied.

**Fix.** No list gained a word. A sheet's `status` is read as a layer's is. A line's remark is asked about if it has blanks, repeats or names a year to come, and a `surface` if neither OpenStreetMap nor a tariff has it. Kinds may be any number. On a map with only OpenStreetMap's classes, or none, any other class is asked about while drops or rent have no row.

**Not chosen.** Asking that on every map. It was built, and asked about each class of a planner's own that one map lacks.

**Cost.** More questions. A sheet whose `status` is that of a sale now needs `--serve all`.

**Test.** `crates/maps/tests/imports/records.rs`.
