# A fleet served a certificate that `check` rejects

Class 5. Fixed.

**Seen.** The check of the promises, in `chaos-graphs` with seed 251753543, got "record 4: piece 0 has no target" for a job that was rightly proved.

**Cause.** Every copy of the plan had been lost, so the peer solved the job again to prove it. A challenger replaced the plan there, and the peer served the old plan's fragments with the new one's. `solve` already left those out.

**Fix.** The peer serves the fragments from the archive's start.

**Test.** `a_certificate_has_no_fragment_of_a_plan_that_was_replaced`, in `crates/peer/src/proofs/desk.rs`.

**Cost.** None.
