# A candidate exchange that stays closed lends its drops as a shortcut

Class 1. Fixed.

**Seen.** In 8 of 29 small towns the optimum with an `opening_cost` was up to 2% below the best plan of any set of open exchanges. So to list a candidate that never opens made the plan cheaper.

**Cause.** A candidate's drops meet at an ordinary vertex, which any cable may pass. That was taken for rare, but a drop is often cheaper than a road. The test had one straight street, where no shortcut pays.
With a reach, part of a closed candidate's drop could also serve a house that it passes.

**A first fix, which was wrong too.** dd038835 gave such a candidate only its shortest drop. In the same towns 27 of 28 plans were then too dear: by 2.5% at the median, and 20% at worst.

**Fix.** The file states the rule, and [a solver of its own keeps it](../opening-costs.md).

**Tests.** `a_closed_exchange_is_no_shortcut` and `an_opened_exchange_has_all_its_drops_and_a_closed_one_lends_none`, in `maps`.
