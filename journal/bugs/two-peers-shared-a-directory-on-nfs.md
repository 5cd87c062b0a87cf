# Two peers shared a directory on NFS

Class 2. Fixed.

**Seen.** A second Slurm job of a site ran its peer in a directory that a live peer was using. The two shared the names of their drafts, and each logged seven failed writes in 25 jobs.

**Cause.** The peer, `site.sbatch` and the commands that change the keys locked the directory itself. Linux hands such a lock to no server: in NFS, Lustre and FUSE only a plain file's lock crosses machines.

**Fix.** `durable::FolderLock` also locks the file `.lock`, which it opens for writing, and so does the script. Saved runs had a file already, and nothing else takes a lock.
The directory's own lock stays, since a full disk may have no room for the file. A share that is mounted without locks still has only that one.

**Test.** `a_folder_is_in_use_whichever_of_its_two_locks_is_seen` in `durable`, and `a_directory_is_in_use_if_only_its_file_is_locked_as_on_another_node` in `end_to_end/slurm.rs`. Two `bindfs` mounts stood in for two nodes. No real NFS was tried.
