# A quick restore from hard links passed for a backup, and a cancelled job ran again

Class 1. Fixed. Found by the outside test of the fixes. No release had it.

**Seen.** Six peers of 0.4 cancelled a job, and took another. A script killed them, and at once put an earlier backup over five with `cp -alf`. Later it made a new backup by links, or deleted an old one.
After the upgrade none of the five called its disk a copy, and they showed the job as running.

**Cause.** [To spare a backup by links](a-backup-by-links-passes-for-a-restore.md), a directory was believed if it had changed within a second of its newest record's birth. The second job's record had survived the restore.

**Fix.** That rule is gone.

**Cost.** A backup by links passes for a restore again.

**Test.** `a_restore_from_links_before_the_upgrade_makes_a_copy_however_quick_it_is_and_whatever_follows` in `peer/src/store/tests.rs`.
