# After a restart of every peer, answers wait for files that one site holds

Class 5. Open.

**Seen.** In the simulator two of three sites were wiped 20 s apart, with 12 files of 1 MiB behind links of 1 Mbit/s. Then every peer restarted.
Reading all 12 jobs took 114 s. With no restart it takes under 15 s. Each job came back.

**Cause.** A keeper [votes without a file](../copies.md) once two sites have stored it, and `Job::was_stored_twice` is kept only in memory. A boot finds it out again only while two sites hold the file.

**Why it is open.** It needs a place in the job's record. To write that at once would be a second write of every record at every peer.
It may be enough for a keeper that lacks the file to put it in the record that it writes anyway. That has not been tried.

**Test.** `nor_do_they_after_every_peer_has_restarted` in `crates/sim/src/tests/refilling.rs`, an expected failure.
