# Between towns, a cancelled route was dug, and a bridge met the route beneath it

Class 1. Fixed. It was a lead of the outside test of files.

**Seen.** A route whose `status` was `cancelled` was in the plan, with only a remark that the column changes nothing. A route with `bridge` was joined to one that it passed over at a common vertex: 10 for 30.

**Cause.** Routes went through no sieve, and their lines had no level.

**Fix.** They have the levels of roads. Their `status`, and any column that `--dig` names, is read as a road's is, except that a route which is only planned counts: all of them are.

**Test.** `a_route_that_is_cancelled_is_none_and_one_that_is_planned_counts` and `a_route_on_a_bridge_meets_none_that_it_passes_over`, in `maps`.

**Cost.** Routes with a status in unknown words are asked about once.
