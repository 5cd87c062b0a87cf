# Half of an exchange's drop is dug twice

Class 1. Open. Found by the outside test of clients and connectors.

**Seen.** With a reach, a plan cost 24,398. Its first phase, for 8,330, ended half way along the exchange's drop, where that serves a site. With that phase as `--existing`, the rest cost 24,398 again.

**Cause.** A drop runs from its site to a road, and built cable is linked to a road only within 10 m. Nothing leads on from the built half's end.

**Fix.** None has been tried. The loose end of a built drop needs drops of its own, which variants must make again. Until then, give all of that drop as existing, or none.

**Test.** `the_next_quarter_goes_on_from_half_of_an_exchanges_drop` in `crates/maps/tests/imports/progress.rs`, an expected failure.

**Cost.** None.
