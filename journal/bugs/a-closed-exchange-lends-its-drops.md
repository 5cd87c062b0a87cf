# A candidate exchange that stays closed lends its drops as a shortcut

Class 1. Fixed.

**Seen.** In 8 of 29 small towns the optimum with an `opening_cost` was up to 2% below the best plan of any set of open exchanges. So to list a candidate that never opens makes the plan cheaper.
Cable runs through its plot without `--transit`, and the plan calls those cables the drops of other sites.

**Cause.** A candidate's drops meet at an ordinary vertex, which any cable may pass ([why](../opening-costs.md#what-lost)). That was taken for rare, but a drop is often cheaper than a road. The test had one straight street, where no shortcut pays.

**Fix.** A candidate that may stay closed has one drop, its shortest. One that stands by two separate networks of roads is refused, since the other drop may be the only way to some sites.
An opened exchange so loses its other drops, and the plan may be dearer than with the same exchanges `required`. In the same towns, of 40 houses with drops at half the price of roads, 27 of 28 plans were: by 2.5% at the median, and 20% at worst. None was too cheap. The answer states that rule. To keep them all needs an edge with a direction.

**Test.** `openings::a_closed_exchange_is_no_shortcut`, in `maps`.
