# The page proved a lost site a saving

Class 1. Fixed. Found by the outside test of the page.

**Seen.** A ban that made a site too far gave "-1,287.37 in cost, proved", with the lost site only in small print.

**Cause.** The page words the difference for itself, from its amounts.

**Fix.** Its sentence begins with the sites that are no longer served, and the table of variants says how many fewer are.

**Test.** `test_a_site_that_is_lost_is_said_before_the_saving`, in `tests/test_page_differences.py`.

**Cost.** None.
