# A million premises with revenues in cents were refused

Class 4. Fixed.

**Seen.** `cost overflow`, on `region.py`'s `subsidy`. A million with drops only just fitted.

**Cause.** Each site has a toll of twice all the streets and the simplest plan together, so their sum grows with the square of the map, and passed 2^60.

**Fix.** Where it would, the tolls are *lean*: just more than the simplest plan. That is a third as much. With no exchange it is half: a lower toll on the hub lost the witness by which a plan is rooted. Every file that fitted keeps its tolls, and `--round auto` rounds as it did, since a stored job finds its decimals anew.

**Test.** `a_file_that_only_lean_tolls_fit_is_read_exactly_but_auto_rounds_it_as_ever`, and `a_request_whose_tolls_are_about_to_overflow_is_solved_and_any_dearer_is_refused`, which now seeks the higher limit.

**Cost.** The limit is only moved, by our reckoning to 1.5 million such premises, or 600,000 with no exchange. Beyond it, `--round 0` is needed. So it is for the few files whose ample tolls fit, but not with a tree.
Lean tolls have since [stopped growing with the plan](../large-costs.md#tolls), and five million fit.
