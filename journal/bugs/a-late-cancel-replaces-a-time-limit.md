# A cancel that was under way replaces a `time_limit` that was shown

Class 5. Open. Found by the outside test of the fleet.

**Seen.** A peer took a cancel and was cut off. The job ran to its limit, and a quorum showed `time_limit`. When the link was back, all showed `cancelled`. The tree and the bound were unharmed.

**Cause.** Ends merge by a fixed order, in which `cancelled` is the stronger, whether or not the other was acknowledged.

**Fix.** None has been built. The other order has the same fault the other way round. The kind of a stop would need a [ballot](../one-tree.md) of its own, and a job with no tree has none.

**Test.** `a_stop_that_was_shown_keeps_its_kind` in the simulator is an expected failure.
