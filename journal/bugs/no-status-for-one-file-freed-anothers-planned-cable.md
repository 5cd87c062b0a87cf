# `--column status=none` for one file freed another's planned cable

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** A layer of roads was refused for its `resurfacing_status`, with the advice to give that flag. With it, cable whose `status` was `planned` was free, with no finding. No release had this.

**Cause.** The flag names no file, and it switched off every status of every file of cable.

**Fix.** It settles only doubts, and each is then a finding. Cable that its statuses plainly call unbuilt stays out, and a folder `Planned` is still asked about.

**Test.** `no_status_for_one_file_frees_no_planned_cable_of_another` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** To count planned cable as built takes `--built planned`.
