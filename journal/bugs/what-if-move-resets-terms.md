# Moving a site took away its revenue, or its being an exchange

Class 1. Fixed.

**Seen.** A site worth 50 that did not pay was moved by 5 m. The variant had to serve it, and "cost 860 more".

**Cause.** Missing terms meant `serve`, and the page always sent that.

**Fix.** A site that is moved with no terms keeps its own. The page's form begins with "As it is".

**Test.** The chains of random changes in `crates/maps/tests/imports/chains.rs`, and `test_a_moved_site_keeps_its_terms_and_a_variant_its_jobs_rounding` in `tests/test_page_what_if.py`.

**Cost.** None.
