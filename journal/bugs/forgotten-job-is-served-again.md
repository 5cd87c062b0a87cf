# A peer that was down while a job was forgotten showed its tree, and handed out its file

Class 5. Fixed.

**Seen.** The peer started out of reach of the others, and showed the job as `optimal` and `by_quorum`.

**Cause.** A settled verdict was shown from the disk without asking anyone, though `forgotten` beats it. A file was given with no poll at all.

**Fix.** Once in each boot a peer canvasses the keepers for the jobs that are forgotten (`answers/tombstones.rs`). It needs a quorum, or an answer from the place of every keeper. Until then, and for any job that it finds there, it polls as for a running job.
A file is given only after a read of its job.

**Test.** `a_peer_that_was_down_shows_no_job_that_was_forgotten_meanwhile` in `crates/sim/src/tests/quorum.rs`, which fails on the planted `SettledAtBoot`. The simulator's check `changes` looks for it too, but 2,000 seeds did not meet that flaw.

**Cost.** A peer that has heard no quorum since it started shows a final answer only with `without_quorum`, after 3 s. A running job's file needs a quorum. Each boot asks every keeper one small question.
A peer that was running, and is cut off, still shows a final answer that has since been forgotten: it cannot tell that from one that has not, and those must stay readable.

**Tried.** To compare all marks at each boot cost a kilobyte for each keeper, and broke the budget of `catching_up_costs_what_is_missing`. Tombstones seldom differ.
To insist on a quorum hid final answers after two disks of three were lost, and `answers_survive_a_torn_disk_at_each_peer_in_turn` then failed every other time.
