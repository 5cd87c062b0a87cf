# An honest planner's new job was acknowledged by a revoked machine, which read it, and afterwards nobody else could

Class 2. Fixed.

**Seen.** A wiped peer had heard only the thief. It answered a submission with `by_quorum`, and the thief downloaded the file. After the heal the job was refused for good.
In a fleet of one site, a wiped peer that was cut off took a revoked user's job all by itself (`wiped-peer-of-one-site-serves-the-revoked`).

**Cause.** The empty peer founded a fleet with whoever it had met, and was then part of a quorum of its own. When it learnt of the revocation it set its records aside, and with them the only honest vote.

**Fix.** A peer [founds nothing, and is no founder](rival-founding-strands-a-job.md), while its `--join` has not answered. A submission and a list need a quorum of keepers that exist, and [the wipe is gone](revoking-a-machine-undoes-acknowledged-ends.md).

**Test.** `wiped_peers_that_are_cut_off_found_no_fleet_of_their_own` and `a_new_fleet_waits_for_the_seeds_of_every_founder` in `crates/sim/src/tests/founding.rs`.

**Cost.** An empty peer whose `--join` names only the thief cannot know better, unless its own file holds the revocation.
