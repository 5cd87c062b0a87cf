# A peer whose disk is full keeps every new file in memory

Class 4. Open.

**Seen.** By the outside test of the core. After 60 jobs of 5 MB, a peer with `--memory 128M` held 332 MiB.

**Cause.** A file that the disk lacks is never let go, even once its job has ended and two other sites have it (`truth/file.rs`). And a running job's file is fetched however full the files' share is.

**Not tried.** To let such a file go once two disks hold it, and to fetch none for a disk that takes nothing.

**Test.** `a_peer_whose_disk_is_full_stays_within_its_memory`, in the end-to-end `tight_memory.rs`, is an expected failure.
