# The page said nothing, or the wrong thing, in ten small places

Class 5. Fixed. Found by the outside test of the page.

**Seen.** Cabinets were found as "undefined". Phases on a ban's job seemed to do nothing, and were lost at a reload. A wrong number in a folded field stopped the form with no word, and -1 drops got a parser's. An empty sheet went unsaid, and a changed one gave the browser's error. A ban advised a field that its card lacks. A peer that was cut off offered a reader "New job". A stopped curve had no word, and a deleted job might be "yet to" come.

**Cause.** Each was a case that its own part had not met.

**Fix.** Each has its words. Applying a detail switches the comparison off, and the tab remembers it for the job, but for the sheet of equipment. Nothing for planners is offered until the peer has said who is asking.

**Test.** The other tests in `tests/test_page_details.py`. The word for a stopped curve has none.

**Cost.** None.
