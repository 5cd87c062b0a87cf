# A peer that booted before its name server exited with the code that no supervisor restarts

Class 4. Fixed.

**Seen.** By the outside test of the operator's tools. With a name that did not resolve yet, an address that was not up, or a disk that had turned read-only, the peer exited with 2. After a blackout that could be the whole fleet.

**Cause.** `may_pass` listed ten errors that pass, and all others were a wrong setting. A `fleet.toml` that could not be read lost the system's error on the way.

**Fix.** The list is turned round. Whatever the system refuses gives code 4, unless it says that the path or the text is wrong (`peer/src/process.rs`).

**Test.** `booting.rs`, among the end-to-end tests. `a_data_directory_has_one_peer` now expects code 4, since the lock may be that of a process which is still dying.

**Cost.** A misspelt host, or a port that another program keeps, is tried again every second. The log says why.
