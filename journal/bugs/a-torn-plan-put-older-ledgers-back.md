# A peer that mended a torn plan wrote older ledgers over newer ones

Class 2. Fixed.

**Seen.** In the simulator's seed 7100478965 at d47904fd, and then by the outside test on a real peer: a resumed job went from 3,146 nodes back to its predecessor's 200.

**Cause.** Ledgers that are read without their plan wait for it. When the predecessor brought that plan with its own ledgers, `Kept::keep` passed over those that waited.

**Fix.** It merges them.

**Test.** `ledgers_whose_plan_was_torn_are_kept_when_it_comes_back_with_older_ones`, in `truth/kept.rs`.

**Cost.** None.
