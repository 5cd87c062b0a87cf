# The page timed a whole call, so on a slow line it never showed the jobs

Class 4. Fixed.

**Seen.** By the outside test of the fixes for callers. With 60 jobs and 3 kB a second, the overview took over 5 s, and the page gave it up every time. Uploads and downloads had such deadlines too, of two minutes to an hour.

**Cause.** Each request had one timeout, from its start.

**Fix.** `transport.js` starts the time again whenever bytes move, in either direction. It uses `XMLHttpRequest`, since `fetch` does not tell how an upload moves.

**Test.** `test_an_overview_that_keeps_coming_is_shown` in `tests/test_page_lines.py`.

**Cost.** None. The page does not probe a quiet peer as the command does, so one that needs over 5 s to begin its overview is still shown as not answering.
