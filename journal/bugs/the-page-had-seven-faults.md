# The page had seven faults

Class 1. Fixed.

| Seen in 0.5 | Fix |
|---|---|
| After its original was resumed, a variant's page said -39,337.42, and *Variants* +17,426.25 | It follows the best answer to its original, until the user chooses another job |
| "This peer cannot take jobs" for ten seconds after a death, though it took them | The overview tells an `obstacle` from a `caution` |
| A file that was corrected on disk got "the peer does not answer" | One byte is read first, and the form asks for the file again |
| *Resume* failed once the successor was deleted, and *Show it on the map* once a curve's solve was | The first is not offered, and says what to do. The second solves again what is missing |
| A batch's successes pushed its errors and buttons out of sight | Both lists scroll |
| A curve's solves had an unexplained Cost in *Variants*, and a variant's cost lost "with revenue forgone" | A line explains it. A variant's note on its cost comes before those that a list has no room for |
| Buttons that a role may not use, "Ban it" on a forced cable, one name for several files, and sideways scrolling on a phone | The overview has the asker's role, and the roads have the forced lines. A batch's names end with their files' |

Each has a test in a browser, in `tests/test_page_*.py`.
