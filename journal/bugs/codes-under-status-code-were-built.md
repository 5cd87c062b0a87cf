# Codes under `status_code` all counted as built

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Cable with `P` under `STATUS_CD`, or 1 under `status_code`, was free. So was a coded `fibre_status` once a Shapefile had cut its name.

**Cause.** Such a heading counted only if some value was a known word.

**Fix.** If no other column says that any cable is built, it holds statuses, unless it holds dates.

**Test.** `codes_under_any_heading_of_a_status_are_asked_about` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** A lone `status_by` takes `--column status=none`.
