# Last quarter's premises were won again

Class 1. Fixed.

In Lauf's second quarter, phase 1 claimed 5,612 premises, of which 2,960 were connected already. `curve --budget` showed 341 a premise, where each new one cost 690.

The import knew which sites an earlier plan had served, for their fees, and the plan did not say. Such a site now has `was_served`, and the bill has a row `served before`.
Phases, the cost of a site or a premise, and the revenue won are of the new sites. The total and a coverage still count all, since they say what the network serves.

Between towns the earlier plan's cables say it: a town was served if more premises enter it than leave it, and built cable joins it to an exchange. Towns are matched by their ids.

Tests: `last_quarters_premises_are_not_won_again` and `last_quarters_towns_are_not_won_again`.
