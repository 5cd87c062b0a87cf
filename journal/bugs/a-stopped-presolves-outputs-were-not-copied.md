# `may-wipe` let the last copies of a stopped presolve's outputs go

Class 2. Fixed. Found by the outside test of large jobs.

**Seen.** A presolve of 20 s was cancelled after 16. Two disks of one site had its tasks' outputs. After wipes that `may-wipe` allowed, the resumed job took 17 s in place of 4.

**Cause.** A snapshot's fingerprint left the outputs out, so disks that differed counted as equal and never converged. A merge kept the longer of two lists.

**Fix.** The fingerprint covers the tasks' names, and outputs merge by name. Beyond 31 MiB the least names stay, so that all disks end alike. A peer that asks names what it has, and is sent only the rest.

**Cost.** Every disk now keeps a stopped job's outputs, up to 31 MiB, and they cross the slow links.

**Test.** `outputs_tell_two_copies_apart_and_merge_by_name_within_their_room` in `protocol`.
