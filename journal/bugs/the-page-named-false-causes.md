# The page offered a banned cable, and named false causes

Class 5. Fixed.

**Seen.** A banned cable offered *Force it*, which said that no route leads there. A price a km with routes was refused in words about roads, and a cost of `9,000` in words about the route's name. Found by an outside test of the page.

**Cause.** The page did not know of bans, and each message served several faults.

**Fix.** A plan's `roads` come with the lines that are `banned`, and a dropped cable that shares a leg with one says so. Each fault has its own message, in the command too.

**Test.** `test_a_banned_cable_says_so` and `test_a_price_with_routes_and_a_cost_with_a_comma_are_refused_for_what_they_are` in `tests/test_page_forms.py`. `test_all_of_the_cable_that_is_named_is_banned_and_forced` pressed the button that is now gone, so it asks the API for the same refusal.

**Cost.** None.
