# A peer with a damaged copy of a job's file passed `/readyz`

Class 2. Fixed.

**Seen.** Two peers of three restarted with a solved job's file zeroed, and were ready. The third was wiped, and the file and its tree were gone.

**Cause.** A file that had not been looked at counted as held, and an ended job's is read only when somebody asks for it.

**Fix.** After a boot a peer reads every file back, 16 at a time, and is not ready until it has (`truth/scrub.rs`). It then goes round its files, plans and ledgers for ever, at a job or a MiB a second. Whatever it finds missing makes it compare with all its neighbours afresh, and it is not ready until it has fetched that.

**Test.** sim, `rolling`: `a_damaged_file_is_replaced_before_its_last_good_copy_goes`, `a_copy_that_rots_under_a_running_peer_is_replaced`.

**Cost.** A restart reads the whole directory before the peer is ready, though it votes and searches meanwhile. Damage under a running peer is found only when its turn comes, and not while the kernel's cache hides it.
