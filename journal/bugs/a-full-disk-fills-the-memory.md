# A peer whose disk is full keeps every new file in memory

Class 4. Fixed.

**Seen.** By the outside test of the core. After 60 jobs of 5 MB, a peer with `--memory 128M` held 332 MiB.

**Cause.** A file that the disk lacks is never let go, even once its job has ended and two other sites have it (`truth/file.rs`). And a running job's file is fetched however full the files' share is.

**Fix.** An ended job's file that the disk has refused, and that two sites have stored, is let go like any other beyond the files' share. No old file is fetched from then until the disk is well, since it would only push another out. While the disk is in trouble and the share is full, a running job's file waits too, unless a client or this peer's presolve needs it.

**Test.** `a_peer_whose_disk_is_full_stays_within_its_memory`, in the end-to-end `tight_memory.rs`.

**Cost.** Such a peer may take no part in a new search until its share has room.
