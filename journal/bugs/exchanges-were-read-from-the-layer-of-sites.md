# `--exchanges` took the layer `sites`

Class 1. Fixed.

**Seen.** An outside test of imports gave one GeoPackage to three flags. All customers became exchanges, and the plan cost 0. `--towns`, `--routes` and `--existing` passed over a layer of their own name too.

**Cause.** The usual name came from what a layer is read for, and not from the flag.

**Fix.** A layer, sheet or folder with the flag's name comes first. `--exchanges` never falls back on `sites`, and one layer cannot be both.

**Cost.** None.

**Test.** `crates/maps/tests/imports/answers.rs`.
