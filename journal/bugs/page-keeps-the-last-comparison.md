# The page showed one job's figures under another's name

Class 5. Fixed.

**Seen.** While a comparison failed, the last one's "+30 in cost, proved" stayed beside the newly chosen job. So did the map's notes and key when a plan failed to load, and the table of variants. A slow answer for an earlier choice was shown for the later one.

**Cause.** What was shown was replaced only on success, and an answer was checked only against the chosen job, and not against the one that it was compared with.

**Fix.** Each thing that the page follows has a subject. When that changes, what was shown is cleared at once, and whatever comes for the old subject is dropped. A failed comparison clears it too, and says why.

**Test.** `test_no_figures_are_left_under_another_jobs_name` in `tests/test_page_what_if.py`. It holds each request until it has looked, so it has no race.

**Cost.** None.
