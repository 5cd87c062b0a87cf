# A search began again if the disks took over 6 s to hand back its plan

Class 2. Fixed.

**Seen.** After a blackout each disk took 8 s over one read. The fleet presolved again, and wrote the new plan over 75,616 saved nodes.

**Cause.** The disk's plan was treated as a neighbour's offer, which lapses after a lease. It was also dropped if a neighbour had meanwhile offered a greater one, even if that never came.

**Fix.** The disk hands over its ledgers and plan together, whenever it is done, and the job waits for that (`truth/checkpoints.rs`). A plan that is in hand gives way only to another that is in hand.

**Test.** sim, `storing`: `a_plan_that_is_slow_to_read_is_waited_for`.

**Cost.** None.
