# An exchange took over the cable of another's customers, if those were not listed again

Class 1. Fixed. Found by the outside test of [the fix for full exchanges](a-full-exchange-is-filled-again.md).

**Seen.** With capacities, a second exchange served a new block over 1,000 m of the first one's live trunk, in an `optimal` plan. With the built customer listed again, the same quarter has no plan.

**Cause.** Built customers that are no sites now were only taken off their exchange's capacity. Their cable was free for any tree.

**Fix.** The import follows each plan's `from` and `to` back from those customers, and keeps that cable in the stated record. The rule finds its edges, requires them, and ties them to their exchange as it does a forced route (`limits/live.rs`).
So the solver and the checker need nothing new. A plan shows only the part that its own sites use, and what is rented. A variant that cuts such a customer off is refused.

| Option | Why not |
|---|---|
| Add those customers as sites | A plan has neither their outlines nor its reach. They could be moved to another exchange, and no plan would record that |
| Give them so many premises that only their own exchange has room | The counts must outgrow each other from exchange to exchange, and overflow |
| A line in the file that gives a vertex to one root | Each relaxation would need a copy of the map for each exchange, and every heuristic a case |

**Test.** In `maps`: `no_exchange_takes_the_cable_of_anothers_customers`, `an_exchange_serves_new_sites_over_its_own_customers_cable`, `nor_does_another_take_it_between_towns`, and on random maps `no_later_quarter_overfills_an_exchange_or_unplugs_a_customer`.

**Cost.** With capacities and several exchanges, a quarter pays the rent of all such duct, as it would if those customers were listed. Its instance holds that cable's course once more.
