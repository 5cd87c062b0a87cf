# AddressBase's historical addresses were served

Class 1. Fixed. A lead from the outside test of files.

**Seen.** A row with a `UPRN` and the `LOGICAL_STATUS` 8 was a site that must be served, so cable was laid to a house that is gone. A block's own row counted as a premise beside its flats.

**Cause.** Every row was a premise, and those columns were only named as unread.

**Fix.** In a file with `uprn`, a `logical_status` of 8 or a `blpu_state` of 4, which AddressBase Plus calls `state`, counts as `serve` 0, unless the site is `required` or an exchange (`read/addresses.rs`). So does a row of the class `PP` that another names as its parent. The answer's notes list them.
OS Open UPRN has no such columns, so all its rows count.

**Test.** `a_property_that_is_gone_and_a_block_beside_its_flats_are_no_premises` in `crates/maps/tests/imports/addresses.rs`.

**Cost.** None.
