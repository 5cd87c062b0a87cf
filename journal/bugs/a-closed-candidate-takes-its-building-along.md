# A closed candidate takes its building's premises along

Class 1. Fixed.

**Seen.** By the outside test of bids. A `required` block of 12 flats was also listed as a candidate. It was left dark, at 5,600 for 50,900.

**Cause.** A site that is among the exchanges too was merged into the exchange. That was harmless while every exchange was lit.

**Fix.** A candidate that may stay closed is not merged with a customer. The later of the two gets a new id, and the report says so.

**Tests.** `a_building_that_is_also_a_candidate_is_still_served`, in `maps`.
