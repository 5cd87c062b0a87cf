# The check of probing kept every clause that was gone

Class 4. Fixed.

**Seen.** By the outside test of certificates. A step of 20 KB took gigabytes.

**Cause.** An edit takes and adds each clause at a vertex, and each got a new slot.

**Fix.** Slots are used again, and an empty list gives up its room.

**Test.** `clauses_that_move_along_a_road_leave_nothing_behind`.

**Cost.** None measured.
