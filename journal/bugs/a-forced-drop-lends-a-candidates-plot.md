# To force a candidate's drop lets cable through its closed plot

Class 1. Fixed.

**Seen.** By the outside test of rules. The optimum fell from 4,072 to under 200 once a route was forced. With one drop, cable was laid to an exchange that stayed closed.

**Cause.** A forced route's ends become terminals. A plot may be none, so its rule was dropped unsaid. In a written file a ban of the gate's edge, or new terms for the plot, did the same.

**Fix.** A forced route on a candidate's ground opens it. A ban of its gate's edge takes out its ground, and new terms for that are refused.

**Tests.** `no_change_opens_a_closed_candidates_plot_to_other_cable` and `no_ban_and_no_force_is_a_proved_saving`, in `maps`.
