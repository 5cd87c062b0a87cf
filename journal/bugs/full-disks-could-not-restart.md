# Peers that restarted on full disks could never make room

Class 2. Fixed.

**Seen.** All disks hold the same jobs, so they fill together. If two of three peers then restarted, every read and every `forget` was refused for good, and `recover` failed too.

**Cause.** A restart takes a change of keepers. The room that a disk holds back was lent only to jobs' records, so the record of the keepers could not be written.

**Fix.** It is lent to the peer's own records too. The pulse still reports the disk as full, so `/readyz` fails, but says that a change of keepers can be synced.

**Test.** `a_full_disk_lends_its_spare_room_to_a_record_that_is_replaced` and `a_full_disk_with_room_held_back_is_in_trouble_and_can_still_change_keepers`.

**Cost.** None.
