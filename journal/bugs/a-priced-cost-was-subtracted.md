# A cost at a price for each premise was subtracted from another

Class 1. Fixed.

**Seen.** `compare` proved a plan 5,000 cheaper than itself after `--per-premise`, and the bill did not add up to the cost. Found by the outside test of bills, curves and variants.

**Cause.** Any two variants of one instance counted as comparable.

**Fix.** Costs at different prices have no difference. The bill has a row `forgone at the price`.

**Test.** `a_cost_at_a_price_for_each_premise_adds_up_and_is_held_against_no_other` in `crates/maps/tests/imports/laws/figures.rs`.

**Cost.** None.
