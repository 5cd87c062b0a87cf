# Existing cable that was drawn along a bridge was linked to the road beneath

Class 1. Fixed.

**Seen.** A cable with no `bridge` of its own followed a bridge from end to end. The plan left it for the road beneath, at no cost: 400, for 1,600. Tunnels did the same.

**Cause.** It came with the links where a cable crosses a road, or has a vertex near one. They asked only the cable's own attributes for its level, and a carrier's layer seldom has any.

**Fix.** A piece of cable that is joined to a bridge or a tunnel at both ends, and lies on it all the way, gets no links but at those ends (`find_carried` in `roads/links.rs`).

**Test.** `a_cable_that_is_drawn_along_a_whole_bridge_stays_off_the_road_beneath`, in `crates/maps/tests/imports/drops.rs`.

**Cost.** A cable that is buried just beneath a bridge, from one of its ends to the other, loses those links too. Where the bridge is forbidden, nothing shows that the cable is on it, and it is linked as before.
So is a cable that was surveyed more than 0.2 m off the bridge, or stops on it, unless its own `bridge` says so.
