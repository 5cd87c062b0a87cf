# A status in an unknown language, under an unknown heading, counted as built

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Cable with `valmis` and `kesken` under `vaihe` (phase) is all free. `import` prints that it took no column for a status, and those values. `--built vaihe=valmis` gives the right plan.

**Cause.** Neither the heading nor any value is a known word.

**What failed.** 0.5 refused files with letters that English lacks, and knew `status` in some 30 languages. That missed `vaihe`, and refused ordinary duct. This page then said that it could not be fixed,
since the same lines with `kaupunki` and `valtio` (city and state) under `omistaja` (owner) differ only in what their words mean, and so both are read or both are refused.

**Fix.** Both are [asked about, once](../asking-once.md).

**Cost.** A layer with any column of kinds that nothing reads needs one flag, in English too.

**Test.** `kinds_are_asked_about_in_any_language_and_as_codes` in `crates/maps/tests/imports/questions.rs`.
