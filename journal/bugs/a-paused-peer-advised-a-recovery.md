# A peer that had been paused advised `gridwise recover`, while every keeper lived

Class 5. Fixed.

**Seen.** By reading `answers/refusal.rs`. A read that is waiting as its peer stands still is overdue when that goes on, and is refused at once.

**Cause.** The advice goes by the roster, in which all look dead after a pause of 7 s. A peer that had just booted allowed for that, and one that had just woken did not.

**Fix.** Both listen for 2.5 s before they advise it. A peer that is cut off cannot tell the others from dead ones, so it still says "if they are gone for good".

**Test.** `nor_by_a_peer_that_was_itself_paused`, in `sim/src/tests/detours.rs`.

**Cost.** None.
