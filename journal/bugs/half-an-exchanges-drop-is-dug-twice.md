# Half of an exchange's drop was dug twice

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** With a reach, a plan cost 24,398. Its first phase, for 8,330, ended half way along the exchange's drop, where that serves a site. With that phase as `--existing`, the rest cost 24,398 again.

**Cause.** A drop runs from its site to a road, and built cable is linked to a road only within 10 m. Nothing led on from the built half's end, nor from the exchange to a half that began at the road.

**Fix.** Built parts that lie along a drop of an exchange, or of a site that cable may pass through, are joined up along that line (`roads/halves.rs`): by a drop to the first, and by links from there on. Variants find them again. Drops from every loose end were weighed, and would open ways across the fields that no import without that cable has.

**Test.** `the_next_quarter_goes_on_from_half_of_an_exchanges_drop` in `crates/maps/tests/imports/progress.rs` builds each set of a drop's parts. `laws/built.rs` builds random parts of random plans.

**Cost.** An import that finds such a gap looks for its drops twice. The rest of the drop has the class `link`, at a drop's price. Variants of an instance that 0.4 imported keep its rules.
