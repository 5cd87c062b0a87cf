# On disks that took 1.7 s to sync, a running job could never be read

Class 4. Fixed.

**Seen.** With no other fault, every read of a running job was refused with `no quorum`, while every peer passed `/readyz`.

**Cause.** Each poll writes the newest bound and tree, a write is two syncs, and a request had 3 s.

**Fix.** A request waits 5.5 s once a quorum has answered and only its disks are awaited. A disk on which no write ends for 3 s is stuck, and fails `/readyz`.
Writes that overlap hid slower disks from that, so one on which a few bytes take over 5 s, twice running, is in trouble too (`base/writes.rs`).

**Test.** `slow_disks_delay_a_submission_and_do_not_refuse_it`, in `sim/src/tests/health.rs`, and `writes_that_overlap_do_not_hide_a_disk_that_is_too_slow`. The simulator's random faults include slow disks.

**Cost.** A read on such disks takes as long as they do.
