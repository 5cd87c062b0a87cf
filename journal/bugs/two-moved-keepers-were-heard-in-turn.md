# Two keepers that had moved were heard in turn, and never taken in

Class 4. Fixed.

**Seen.** A fresh seed of the simulator broke `no_subtree_lost`. Both peers of a fleet had restarted at new addresses, with whole disks, and a flapping link had cut their first meeting short. They then answered each other's probes, and refused every client for ever.

**Cause.** A keeper at a new address is taken in once a quorum says that it hears it. The keepers say that only of the newcomers that the ping names, and one that had been heard was left out of the next ping.
So if one of two was heard a round before the other, they took turns from then on. No quorum could do without either, so no epoch was proposed.

**Fix.** A newcomer is named until it is a keeper (`take_seats` in `answers/succession.rs`).

**Test.** `two_keepers_that_have_moved_are_taken_in_though_their_first_meeting_was_cut_short` in `sim/src/tests/keepers.rs`. It failed beside a peer of the previous version. Without one, a gateway took such turns too, and the other happened not to.

**Cost.** A few bytes in a ping, for a round longer.
