# A new data centre's small peers were ready while the old files were in one

Class 2. Fixed. Found by the outside test of the fleet.

**Seen.** After `site add`, peers that were too small for a proved job's file passed `/readyz`. The first site was then lost, and the file with it.

**Cause.** A peer was excused from a file that two others had, though they were in one site.

**Fix.** They must be in two, as for a search's progress.

**Cost.** A fleet in which only one data centre has the memory for some file is not ready until another has.

**Test.** `a_file_that_fits_only_one_site_excuses_no_peer_of_another` in the simulator.
