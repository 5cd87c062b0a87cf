# The next quarter pays an opening twice, or not at all

Class 1. Fixed.

**Seen.** By the outside test of bids. A candidate at 90,000 opened for nothing, since one 2 m away had been opened. A `required` one with no cable paid its 5,000 again.

**Cause.** An exchange was open if any exchange's cable began within 3 m of it, and only then.

**Fix.** The plan's own exchanges are paired with today's, one to one, and its word is taken unless all of an exchange's cables are marked as not built. Without them, each cable opens one exchange, by its id first. Roads and towns share that code.

**Tests.** `each_opening_is_paid_once`, in `maps`.
