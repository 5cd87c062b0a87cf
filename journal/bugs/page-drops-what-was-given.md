# The page dropped a job's rounding, and a price of 0, and failed on an odd name

Class 5. Fixed.

**Seen.** A variant that was made on the page had no time limit, and was refused if its file needed rounding. A price of 0 a kilometre became 1. A road whose `name` was the object `{"toString": 0}` threw an error on hover.

**Cause.** The variant was submitted with its name alone. The form took 0 for a blank. An attribute was joined into text as it was.

**Fix.** The reply of `what-if` has the job's `parameters`, and the page submits with those. A 0 is sent, and refused in words. An object is shown as its JSON.

**Test.** `test_a_moved_site_keeps_its_terms_and_a_variant_its_jobs_rounding`, `test_a_price_of_nothing_is_not_taken_for_a_blank` and `test_any_attribute_can_be_told_in_words` in `tests/test_page_what_if.py`.

**Cost.** One more field in that reply.
