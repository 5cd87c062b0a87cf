# A GeoPackage's computed status was lost unsaid

Class 1. Fixed. Found by the outside test of files.

**Seen.** Planned cable was free.

**Cause.** The decoder had its own list of the columns that matter, and the callers for cable dropped its notes.

**Fix.** It enters each computed column in the ledger. At the end those are held against the columns and tags that are read, and the tariffs' own. See [the design](../reading-files.md).

**Test.** `a_computed_column_is_refused_if_anything_would_read_it` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
