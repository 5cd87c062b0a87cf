# A protected plan that is given back digs a little more, mostly at its exchange

Class 1. Open.

**Seen.** On 6 of 60 cuts of Aachen and Lauf, for 56 to 929, which is under 1% of each plan. Plans with a longest route, capacities or openings dug nothing on 75 cuts.

**Cause.** In two of them the exchange had one drop, which is exempt as the only way in. The built cable offers it another, so the rule no longer gives way, and that must be dug.
In the others a built drop or a built dead end seems to be taken for one trench with its neighbour, or for two with its road. That was not traced.

**Considered.** To withhold an exchange's new drops would make the plan for new sites dearer. To withhold only those that the cable offers needs more than the graph says, since they may end at a corner which the cable shares with its road.

**Test.** `a_ring_that_is_built_needs_no_second_drop_to_its_exchange` in `maps`, which is expected to fail.
