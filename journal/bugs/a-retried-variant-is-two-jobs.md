# A variant that is tried again on the page is two jobs

Class 5. Fixed. Found by the outside test of clients.

**Seen.** The reply to a variant's submission was lost. The next click made a second job.

**Cause.** Each try took a new ticket.

**Fix.** A variant keeps its ticket until it is acknowledged. So do the jobs of a curve.

**Test.** `test_a_variant_that_is_tried_again_on_the_page_is_one_job` in `tests/test_one_address.py`.

**Cost.** None.
