# To force a plan's own drop let a route that was too far be longer

Class 1. Fixed. It was a lead of an outside test of the fixes to rules.

**Seen.** With `--too-far serve`, a variant that forced a drop of the optimum was `optimal` at 1,199 for 5,063. Its route was 1.14 times the site's shortest. The saving was not called proved.

**Cause.** A drop is forced by taking the site's others out. The shortest route was then measured without them, and the allowance grew with it.

**Fix.** A variant that only forces routes keeps its original's allowances, and the stated record passes those on. If the forced drop leaves no route within one, the rule still gives way.

**Test.** `to_force_the_drop_of_a_site_that_is_too_far_lets_its_route_be_no_longer` in `maps`.

**Cost.** None. A ban, or a change of terms or of the limit, works the allowances out anew.
