# The upgrade took a disk's last inodes, and no job could then be forgotten

Class 4. Fixed. Found by the outside test of the operator's tools.

**Seen.** 0.4 served 120 jobs with 60 inodes to spare on each disk. After the upgrade the fleet had no quorum.

**Cause.** A start that ran out of inodes kept the witnesses that it had made.

**Fix.** It gives them back, and tries again at the next start.

**Cost.** Such a directory counts as a copy at each later start, until one has had room for its witnesses.

**Test.** `an_adoption_that_runs_out_of_room_gives_its_inodes_back` in `peer/src/store/witnesses.rs`.
