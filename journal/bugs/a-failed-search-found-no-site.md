# A search that failed said that there is no such site

Class 1. Fixed. Found by the outside test of the page.

**Seen.** In a country whose peer was down, a real site's id gave "No site has that id or name".

**Cause.** Every fetch of a country's features turned an error into an empty layer. The list of outliers and a click did the same.

**Fix.** The error reaches whoever asked, and is shown. Only labels and the pointer's hint do without.

**Test.** `test_a_search_that_fails_does_not_say_that_there_is_no_such_site`, in `tests/test_page_differences.py`.

**Cost.** None.
