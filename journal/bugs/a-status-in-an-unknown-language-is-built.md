# A status in an unknown language, under an unknown heading, counts as built

Class 1. Open. Found by the outside test of the readers' fixes.

**Seen.** Cable with `käytössä` and `suunniteltu` under `tila` is all free. So it is with unknown words under `stato` or `estado`, which may hold federal states. `import` prints that it took no column for a status, and those values. `--built tila=käytössä` gives the right plan.

**Cause.** Neither the heading nor any value is a known word.

**Why it is open.** But for its words, the file is the same as one with `pvc` and `pe` under `materiaali`, which must be read. No rule without a dictionary tells them apart. To ask about every file with no status would close this, and would refuse ordinary cable. That was weighed, and not built.

**Test.** `a_status_in_any_language_is_not_free` in `crates/maps/tests/imports/doubts.rs`, an expected failure.
