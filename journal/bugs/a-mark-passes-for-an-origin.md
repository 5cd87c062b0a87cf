# An unknown mark that is typed among known origins passes for one

Class 1. Cannot be fixed. Found by the outside test of the readers' fixes.

**Seen.** The plan has no exchange with `keskus` on one building, where others have `Bing` under `source` in an export of OpenStreetMap, or where they have several origins. `import` and the answer say that there is none.

**Cause.** The column shows that it holds origins, and the word is no known one for an exchange. Eleven or more marks among other unknown words pass too, if they are over a tenth of the sites. [Other columns of marks are refused](a-mark-passed-for-an-origin.md), and so is [a rare word beside one origin](a-mark-at-a-town-hall-passed-for-an-origin.md).

**Why it cannot be.** Real origins are free text, with a long tail. Aachen's buildings have `inhabitant`, `measure` and `image` on one building each, beside `survey` and `Bing`, and Leipzig's have `OSB`.
Such a file differs from this one only in what a word means. To refuse every rare word that is not listed would refuse most real exports of OpenStreetMap.

**Test.** `an_unknown_mark_among_known_origins_loses_no_exchange` in `crates/maps/tests/imports/spellings.rs`, an expected failure.
