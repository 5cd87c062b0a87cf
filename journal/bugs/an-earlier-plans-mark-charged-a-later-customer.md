# A cable that one plan had left unbuilt made the next plan's customer pay again

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** Two quarters were given as layers. A cable of the first was marked as not built, and the second had reached the site beyond it. That site paid its connection again. As whole files it did not.

**Cause.** The ends beyond unbuilt cable were pooled over all files of cables, and held against every layer of sites.

**Fix.** A customer's end is lit if any layer reaches it by built cable. Ends that have only a number differ from plan to plan, so the nearest of that number decides.

**Test.** `a_customer_that_a_later_plan_reached_pays_no_second_fee` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
