# A candidate exchange that stays closed lends its drops as a shortcut

Class 1. Open.

**Seen.** In 8 of 29 small towns the optimum with an `opening_cost` was up to 2% below the best plan of any set of open exchanges. So to list a candidate that never opens makes the plan cheaper.
Cable runs through its plot without `--transit`, and the plan calls those cables the drops of other sites.

**Cause.** A candidate's drops meet at an ordinary vertex, which any cable may pass ([why](../opening-costs.md#what-lost)). That was taken for rare, but a drop is often cheaper than a road. The test had one straight street, where no shortcut pays.

**Meanwhile.** The bound is still one. Import again without the candidates that stayed closed, and with the others `required`.

**Not tried.** To give a candidate only one drop, unless `--transit` is given. No cable could then pass, but an open exchange would lose its other drops.

**Test.** None yet.
