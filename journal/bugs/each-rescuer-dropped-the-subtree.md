# After two deaths each rescuer in turn dropped the subtree

Class 5. Fixed.

**Seen.** In one simulated short job of 500. The job took 9 to 11 s in place of 1.6, while the fleet stood idle. If a thief dies just after its victim, it was one in ten.

**Cause.** The thief's claim had spread, but the splits that lead to it died with the victim. So a roll call rescued the open leaf above that claim.
The queue then found a foreign lease under that leaf which had yet to run out, and no split by which to go round it, and dropped the leaf. The rescuer's own claim stayed, and hid it again.

**Fix.** A rescuer also takes over the leases under what it rescues, with its later generation (`schedule/rescue.rs`). They have all missed the roll call.

**Test.** `an_idle_fleet_does_not_wait_out_the_lease_of_a_thief_that_died_with_its_victim`, in `sim/src/tests/pace.rs`. Of 120 such runs, 13 took 9 to 12.3 s before. They now take 1 to 2.7 s.

**Cost.** None. The one recovery of 18.8 s among [900 real peers](../runs/earlier-benchmarks.md) is as long as two or three leases, and so may have been this. That was not shown, nor why three of its traces fell silent, since its record is not in the repository.
