# The next quarter fills a full exchange again, or unplugs its customers

Class 1. Fixed.

**Seen.** By the outside test of bids. An exchange of 2 with 2 customers was given 2 more if only the new sites were listed. If all were, two built customers made way for richer ones, and the margin was 19,400 for a gain of 1,400.

**Cause.** An earlier plan was only free cable and paid fees. Its customers kept their prizes, and counted only as sites of this import.

**Fix.** Where any exchange has a capacity, a built customer must be served while its exchange is there. Those that are no sites now are taken off its capacity, each once however many plans have it.
With no capacity nothing competes with them, so they keep their prizes: cable that was deleted from a plan is then not dug at a loss.
The outside test of that fix found a load that was lost with a plan's separate layers between towns, and one that a new neighbour at the same address replaced. Both now count. [One case is open](an-exchange-takes-an-unlisted-customers-cable.md).

**Cost.** A plan's cables alone are refused if they do not name the premises of an exchange with a capacity. Between towns, `what-if --site` refuses new terms for such a customer.

**Tests.** `a_plans_layers_between_towns_say_what_all_of_it_does`, `a_load_outlasts_a_new_number_a_new_price_and_a_new_neighbour`, `built_customers_stay_connected_and_fill_their_exchange_whether_they_are_listed_or_not` and `no_later_quarter_overfills_an_exchange_or_unplugs_a_customer`, in `maps`.
