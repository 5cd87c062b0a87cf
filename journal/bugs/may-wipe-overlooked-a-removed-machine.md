# `may-wipe --site` let the last copy of a file go, once its machine was off the list

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** A site's one machine was down with the last copy of a file, and the answer was no. After `peers remove` it was yes.

**Cause.** Only listed machines counted as silent, so the site seemed to have no disks.

**Fix.** A site's removed machines count as down, unless a listed one has taken their name or address after a wipe.

**Test.** `a_site_keeps_the_last_copy_of_a_file_though_its_machine_is_off_the_list` in the end-to-end `wiping.rs`.

**Cost.** Such a site is held to the rule for machines that are down, even if the disk is long gone. Naming its other machines avoids that.
