# The check of a file in pieces let any tree enter a yard

Class 1. Fixed. Found by the outside review of the checker's changes, before any release had it.

**Seen.** With a longest route, `check` passed a plan that entered an open candidate's yard from another exchange, at 112.83 under an optimum of 116.47. The text's check refused it.

**Cause.** To draw a country with candidates quickly, the check by pieces had learnt that a yard needs its gate open. Under a limit it must also be entered from that gate.

**Fix.** Such a file is left to the check of the whole, which has the rule.

**Test.** `yards_under_a_limit_are_left_to_the_whole_check` in `crates/maps/tests/imports/gate.rs`.

**Cost.** A country with candidates, a reach and a longest route is read whole to be checked and drawn.
