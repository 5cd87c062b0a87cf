# The next quarter pays an opening twice, or not at all

Class 1. Fixed.

**Seen.** By the outside test of bids. A candidate at 90,000 opened for nothing, since one 2 m away had been opened. A `required` one with no cable paid its 5,000 again.

**Cause.** An exchange was open if any exchange's cable began within 3 m of it, and only then.

**Fix.** The plan's own exchanges are paired with today's, one to one, and its word is taken unless all of an exchange's cables are marked as not built. Without them, each cable opens one exchange, by its id first. Roads and towns share that code.
The outside test of that fix found two new faults. An exchange with a new row number and a new price was taken for another, so only ids that are no numbers now tell two apart. And one whose cables and customers had been deleted was free, so one with neither is now paid for only if it was `required`, or has its `phase`.

**Tests.** `each_opening_is_paid_once`, `a_load_outlasts_a_new_number_a_new_price_and_a_new_neighbour` and `an_exchange_whose_part_was_deleted_from_its_plan_is_not_paid_for`, in `maps`.
