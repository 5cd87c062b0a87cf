# The bill of a file that 0.4 mispriced shows the new rate

Class 1. Open. Found by the outside test of the clients' fixes.

**Seen.** 0.4 [gave the code 1.10 the price of 1.1](code-1-10-got-the-price-of-1-1.md). The bill of such a file has 1,000 m at a rate of 2 for 8,999.98, and calls 6,999.98 rounding. Its variants have the right price.

**Cause.** Costs are stored, but the bill looks each rate up again.

**Fix.** None yet, and none was tried. Import the file again.

**Test.** `an_old_files_bill_has_the_rate_that_priced_it` in `crates/maps/tests/imports/spellings.rs`, an expected failure.
