# The page set a variant beside the newest job of its original's name

Class 1. Fixed.

**Seen.** A ban cost 40. Once a later job had the same name, the page said "+130 in cost, proved" of the same variant. Its table of variants mixed the namesakes too.

**Cause.** A variant knew its original only by name.

**Fix.** A name now only says which jobs to ask. Each one's figures have the hash of its instance and of its ancestors, and those decide (`page/lineage.js`). With no match, nothing is chosen.

**Test.** `test_a_variant_is_set_beside_its_own_original_and_no_namesake` in `tests/test_page_what_if.py`.

**Cost.** One more request for each candidate, once in a tab. An original that was submitted under another name must be chosen by hand.
