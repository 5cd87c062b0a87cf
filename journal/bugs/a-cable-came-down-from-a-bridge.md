# Existing cable that ended on a bridge was linked to the road beneath

Class 1. Fixed.

**Seen.** With a reach, a plan may stop in the middle of a bridge. Given as `--existing`, its end got a link to the road beneath if that was within 10 m: 405, for 1,805.

**Cause.** The loose end of a bridge is taken to have come down to the ground. That was asked of the cable alone, though the bridge that it lay on went on.

**Fix.** An end in the middle of a road of its own level is not joined to the ground (`join/meetings.rs`), and gets no link to it (`roads/links.rs`).

**Test.** `a_cable_that_ends_in_the_middle_of_a_bridge_stays_off_the_road_beneath`, in `crates/maps/tests/imports/drops.rs`.

**Cost.** None. A cable is on a bridge only if its own `bridge` says so, as a plan's does, or if it [follows all of one](a-cable-along-a-bridge-met-the-road-beneath.md). Any other may as well be buried beneath it.
