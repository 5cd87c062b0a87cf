# An unknown mark that is typed among known origins passes for one

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** The plan has no exchange with `keskus` on one building, where others have `Bing` under `source` in an export of OpenStreetMap, or where they have several origins. `import` and the answer say that there is none.

**Cause.** The column shows that it holds origins, and the word is no known one for an exchange. Eleven or more marks among other unknown words pass too, if they are over a tenth of the sites. [Other columns of marks are refused](a-mark-passed-for-an-origin.md), and so is [a rare word beside one origin](a-mark-at-a-town-hall-passed-for-an-origin.md).

**Why no list finds it.** Real origins are free text, with a long tail. Aachen's buildings have `inhabitant`, `measure` and `image` on one building each, beside `survey` and `Bing`, and Leipzig's have `OSB`.
Such a file differs from this one only in what a word means. To refuse every rare word that is not listed would refuse most real exports of OpenStreetMap.

**Fix.** By a stated rule, and not by reading the word: an exchange is marked by 1, yes or true, whatever else is under `source`. 0.5 advised that, and then refused a 1 among origins. The lists of origins and of words for an exchange are gone.

**Cost.** `OLT` among many origins marks no exchange, and `import` and the answer say that there is none. Among blanks it is refused, by the column's form alone, and so is `Bing` outside a published schema.

**Test.** `a_yes_marks_an_exchange_whatever_else_is_under_source` in `crates/maps/tests/imports/spellings.rs`.
