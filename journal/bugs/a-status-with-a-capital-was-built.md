# Cable that is `Pendiente` under `estado` was free

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** So was `Etude` under `etat`, `DA POSARE` under `stato`, and a file whose cables are all `kesken` under `tila`.

**Cause.** Values with capitals were taken for federal states, and a column needed two values to be asked about.

**Fix.** One value is enough (`read/tags/status_column.rs`). Only `estado` and `staat` may head states, and not with an ending such as `-ado`. Values that all say where cable runs are no statuses.
[Unknown words under an unknown heading](a-status-in-an-unknown-language-is-built.md) are still missed.

**Test.** `a_status_under_its_heading_in_another_language_is_asked_about` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** A country under `stato` or `etat` needs `--column status=none`.
