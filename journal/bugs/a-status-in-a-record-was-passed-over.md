# A status in a record, or a meadow in packed tags, was passed over

Class 1. Fixed.

**Seen.** In the outside test of formats, planned ducts under `works.status` were free, and meadows and ruins with their tags in one column were served.

**Cause.** A record was counted as one value, and so looked like an id. Only lines had their tags unpacked.

**Fix.** `read/kinds/opened.rs` counts each member as a column, in JSON, in a list, as an hstore or as Python or DuckDB prints it. One that cannot be read to its end is asked about: a first version stopped unsaid at a value with no quotes. Packed tags of sites count under their own keys.

**Not chosen.** Flattening as a file is read. That would change the columns that `--keep` hands on, and parse each of Overture's lists for nothing.

**Cost.** A layer with such a column is counted twice.

**Test.** `crates/maps/tests/imports/records.rs`.
