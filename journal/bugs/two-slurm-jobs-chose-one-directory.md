# Two Slurm jobs of one site chose the same data directory

Class 4. Fixed. Found by reading the script.

**Seen.** With stand-ins for Slurm, another job locked a directory after it had been dealt out. Its node was given it all the same, and another directory lay unused. The lock keeps a second peer out, so nothing is lost.

**Cause.** Directories were dealt out once, before any peer had locked its own.

**Fix.** Before each start, a node whose directory is locked takes the last used one that is free, or else a new one.

**Cost.** None.

**Test.** `a_node_whose_directory_another_job_has_taken_finds_the_one_that_is_left` in `end_to_end/slurm.rs`.
