# A site's drops depend on where ways are cut

Class 1. Fixed.

**Seen.** With Overture's ways merged end to end, the optimum of two real towns [moved by -0.10% and +0.02%](../what-a-line-is.md). A map that is built for it shows far more:
a dear road that bends round a site is one road, but cut at the bend it is two, and with `--drops 2` the cheap street behind it gets no drop.

**Cause.** `roads/drops.rs` gives each piece of a way one drop, at its nearest spot, and keeps the nearest few. A piece that only leads on from a nearer one is not counted,
but one that turns back towards the site is.

**Why it is open.** The choice would have to go by shape alone, such as each spot where the distance to the site is least along the network. That changes the drops of most maps.
A larger `--drops` keeps a road from being crowded out.

**Test.** `a_road_that_is_cut_in_two_takes_no_drop_away` in `crates/maps/tests/imports/more.rs`, an expected failure.
