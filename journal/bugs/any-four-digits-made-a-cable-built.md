# Any four digits under `built` made a cable built

Class 1. Fixed. Found by the outside test of [the fix for notes of progress](a-note-of-progress-is-told-by-its-heading.md), which caused it. It was never released.

**Seen.** A plan's cable with `built=planned 2027`, `no, due 2027`, `cancelled 2026` or `0.0000` was free, and nothing was said.

**Cause.** A date under such a heading is a yes, and any text with four digits passed for one.

**Fix.** A date has a year from 1901 to 2099, or three parts, and no word but a month or those of a time of day (`is_a_date` in `read/tags/progress.rs`). Any other text is read as a flag, so beside a yes it is asked about.

**Test.** `only_a_date_counts_as_a_yes` in `crates/maps/tests/imports/progress.rs`.

**Cost.** A month's name in another language may be no date, and is then read as any layer's is. [A date in the future is still a yes](a-date-to-come-counts-as-built.md).
