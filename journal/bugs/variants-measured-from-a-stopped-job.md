# *Variants* measured from a job that had been stopped

Class 1. Fixed.

**Seen.** After a stop, a resume and a dearer tariff, a proved +5,334.96 showed as -241,121.76. Found by the outside test of the page.

**Cause.** The table began with the oldest original.

**Fix.** It begins with the best answer to that instance.

**Test.** `test_variants_are_measured_from_the_resumed_job_and_not_the_one_that_was_stopped` in `tests/test_page_what_if.py`.

**Cost.** None.
