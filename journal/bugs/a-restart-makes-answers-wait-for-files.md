# After a restart of every peer, answers waited for files that one site held

Class 5. Fixed.

**Seen.** In the simulator two of three sites were wiped 20 s apart, with 12 files of 1 MiB behind links of 1 Mbit/s. Then every peer restarted.
Reading all 12 jobs took 114 s. With no restart it takes under 15 s. Each job came back.

**Cause.** A keeper [votes without a file](../copies.md) once two sites have stored it, and `Job::was_stored_twice` was kept only in memory. A boot found it out again only while two sites held the file.

**Fix.** A peer that hears this before it has the file says so in the record that it writes anyway (`Upload::StoredElsewhere`). Its summaries and votes tell the others after a boot.

**Test.** `nor_do_they_after_every_peer_has_restarted` in `crates/sim/src/tests/refilling.rs`.
