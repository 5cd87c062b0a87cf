# A plan's cable is joined to a town that it only passed by

Class 1. Fixed.

**Seen.** By the law of plans that are given back, on 2 of 600 random maps between towns. The next quarter served a town for nothing, or dug a route again since the detour made it too long.

**Cause.** A town that meets no line is drawn to any within 50 m.

**Fix.** It is not drawn to the cable of a plan that lists it. A new town still is.

**Tests.** `a_plans_cable_meets_no_town_that_it_passed_by`, in `maps`.
