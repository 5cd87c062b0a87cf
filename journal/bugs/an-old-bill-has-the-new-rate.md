# A bill showed a rate that had not priced its cables, and called the difference rounding

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** 0.4 [gave the code 1.10 the price of 1.1](code-1-10-got-the-price-of-1-1.md). The bill of such a file had 1,000 m at a rate of 2 for 8,999.98, and called 6,999.98 rounding. It did the same with a cost that was edited by hand.

**Cause.** Costs are stored, but the bill looked each rate up again, and trusted it.

**Fix.** A cable has a rate only if that explains the cost of each of its edges, to 3 cm (`plan/audit.rs`). If today's row does not, another that fits the road may. Otherwise the rate, the row and the rounding are blank.
A fixed share of slack for long lines was tried, and took the rate from a straight road of 56 km. It now follows the latitudes that a road spans.

**Test.** `an_old_files_bill_has_the_rate_that_priced_it`, `a_cost_that_was_edited_has_no_rate_and_is_no_rounding` and `every_cable_of_an_import_has_a_rate_that_explains_its_cost`, in `crates/maps/tests/imports`.

**Cost.** Each laid edge is measured once more as a plan is drawn.
