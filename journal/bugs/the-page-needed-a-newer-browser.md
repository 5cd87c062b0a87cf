# The page needed a newer browser for maps and files

Class 5. Fixed. Found by the outside test of the clients' fixes.

**Seen.** In a Chromium with `AbortSignal.any` taken out, no file came. Safari 16 and Firefox 115 lack it.

**Cause.** [The race of long requests](the-page-waited-for-a-frozen-peer.md) called it.

**Fix.** A listener joins the two signals.

**Test.** `test_a_browser_that_cannot_join_signals_gets_its_files` in `tests/test_page_lines.py`.

**Cost.** None.
