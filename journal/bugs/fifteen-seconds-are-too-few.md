# An operator waited the promised 15 s between two steps, and the fleet lost its quorum

Class 4. Fixed.

**Seen.** In 3×3, two machines of a site died, and 15.5 s later another site. The four that were left refused for good.

**Cause.** The grace alone was 14 or 15 s. Noticing the absence, the last round of probes and the handover came on top, and a hung disk took 3 s more to show.

**Fix.** The grace is 12.5 s from the first probe that went unanswered. A peer whose disk is in trouble says since when, so a hung disk counts from its last write.
A gateway begins a round at the moment that a quorum's grace runs out.

**Test.** `the_weight_has_moved_15_seconds_after_any_loss_and_whoever_is_lost`, in `sim/src/tests/health.rs`.

**Cost.** The handover has about a second. On disks that take longer than that to sync, the weight moves that much later. It cannot begin sooner, since [an absence of 12 s must cost nothing](majority-returns-into-a-loss.md).
