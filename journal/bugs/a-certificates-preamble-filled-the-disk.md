# A certificate's preamble took the room that answers need

Class 5. Fixed. Found by the outside test of the fleet.

**Seen.** A few `result --certificate` filled a nearly full disk for ten minutes, and new jobs were refused.

**Cause.** Fragments were held to the reserve of 1 GiB, and the preamble was written to the bare file. A real map's whole proof is its preamble.

**Fix.** The whole draft spares the reserve.

**Cost.** A peer with under 1 GiB free makes no certificate, and the client goes on to another.

**Test.** `a_preamble_leaves_the_reserve_free` in `peer`.
