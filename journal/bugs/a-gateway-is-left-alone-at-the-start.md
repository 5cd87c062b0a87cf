# A peer that started with its fleet stayed alone for seven seconds

Class 5. Fixed.

**Seen.** `a_calm_fleet_never_doubts_a_live_peer` failed with draws 42 and 103. On 4 of 100 sets, 240 peers that boot together took ten beats to meet, and on the others four to six.

**Cause.** A seed that has only just started knows a few peers. One of them was told of those, ranked first among them, and so waited for them to attach. They had since heard of better gateways, and never came.
A first gateway called only members that had been silent for 7 s, and the others call nobody. So it was alone until then, at times with one or two that had been told the same.

**Fix.** After a beat in office, a first gateway also calls those of its gateways and relays that have not attached (`overlay/discovery.rs`). The answer names the better ones.

**Test.** `a_gateway_whose_only_child_has_found_better_ones_is_not_left_alone` in `sim/src/tests/membership.rs`.

**Cost.** A dead relay is called from 2.5 s on, and not from 7 s. That is at most two more calls a beat in each site.

**Tried.** Calling only when a peer has no link at all. On 3 of 400 sets, two or three peers still kept each other company.
Calling them even while cut off. Such a call says that its sender is unfit, so they never attached, and it called for ever. And drawing them from one list with the silent members.
Dead relays then crowded out a leaf that had lost both of its own, which was reported dead for a beat, and shown so abroad for up to 7 s.
