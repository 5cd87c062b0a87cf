# After a restart, a fleet of one site refuses a job for good

Class 4. Fixed. Found by the simulator, with seed 9600000124 at 51dd9e28, and in about one seed of 3,000.

**Seen.** A job ended before its file was synced, and its only peer restarted. Every read and every repeat of the submission then got "no quorum".

**Cause.** The record said that the file was at one site. Only word of a second site raised that, and the fleet had none.

**Fix.** In a fleet of one site, a file that is on the disk has come as far as it must (`truth/job/input.rs`).

**Test.** `a_fleet_of_one_site_waits_for_no_second_after_a_restart` in `crates/sim/src/tests/slow_files.rs`.

**Cost.** None.
