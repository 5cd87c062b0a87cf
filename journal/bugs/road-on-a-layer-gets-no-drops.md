# A road with a `layer`, or a `bridge` of "none", got no drops

Class 1. Fixed.

**Seen.** Two sites 10 m from a street with `layer=-1` got long drops elsewhere: 154 in place of 70.

**Cause.** Three tags were folded into one number, and any word that was not plainly no meant yes.

**Fix.** `roads/level.rs` keeps two facts: the layer, for joining, and whether it is on the ground, for drops, links and barriers. Only known words mean a bridge or a tunnel, and an unknown one is a finding.

**Test.** `only_a_bridge_or_a_tunnel_gets_no_drops` in `crates/maps/tests/imports/drops.rs`.

**Cost.** A bridge that is marked by a word of another language counts as none, with that finding.
