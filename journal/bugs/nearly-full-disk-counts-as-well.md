# A disk with no room for a job's file passed `/readyz`, and became a keeper

Class 4. Fixed.

**Seen.** A peer with 600 KiB of disk lacked an acknowledged file of 1 MiB, and passed `/readyz` one time in four. Six such peers joined three well ones, and the fleet stopped taking jobs.

**Cause.** A failed write was forgotten as soon as any other succeeded, and the small write that tries the disk always fits.

**Fix.** A disk stays in trouble for as long as any record that it refused is still being tried (`base/writes.rs`). Such a peer is not taken in as a keeper, and one that is a keeper loses its weight like an absent one.
If it lacks only the room for some job, it still takes part in handovers. And if too few disks have room, the keepers stay, and go on following restarts and deaths. Otherwise one file that fits nowhere would have frozen them.

**Test.** `a_disk_with_no_room_for_a_file_is_never_ready_and_no_keeper` and `a_file_that_fits_no_disk_does_not_stop_the_keepers_from_following_restarts`, in `sim/src/tests/health.rs`.

**Cost.** One file that does not fit keeps its peer unready until there is room, or the job is forgotten.
