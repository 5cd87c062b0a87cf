# A cell's first three numbers were its date, and a date of laying undid an end

Class 1. Fixed.

**Seen.** In an outside test of imports, cable was free with `installed` `01.01.2026 - 31.12.2034`, `10:12 01/02/2034` or `30-01-12`. With `--built all`, so was `abandoned` cable that had the day on which it was laid.

**Cause.** What followed three numbers was dropped, and a time passed for a date. Any date of laying counted as a second status.

**Fix.** Times are taken out first. Each further year, and a year of two digits in front, is one more reading that must agree. A date of laying does not speak against an end.

**Cost.** `28/01/12` is now asked about.

**Test.** `crates/maps/tests/imports/answers.rs`.
