# Small peers joined a fleet that had a large file, and the keepers could never change again

Class 2. Fixed.

This page also serves `small-peers-wedge-the-keepers` and `refill-holds-up-the-votes`.

**Seen.** Three peers held a job whose file packs to 8 MiB. Six joined with `--memory 64M`. The handover never ended, no peer was ready, and two deaths later every job was refused. `recover` never ended either.
Likewise, a wiped site was still copying 600 old jobs onto slow disks when another site died, and a running job was refused for good.

**Cause.** An epoch was installed only once a quorum of its keepers held every job with its file. Until then the old boots were needed, and they only ever get fewer.
And a keeper vouched for a verdict only with the file, which a small peer never fetches.

**Fix.** If a fill has not ended in 1.5 s, the gateway sends each new keeper the marks that it lacks. The keeper syncs them as **floors**, in the one record that holds its identity, and the epoch is installed (`answers/floors.rs`).
It lists a floor like a verdict when it is sealed in its turn, and casts no vote on that job until its record has come as far. So every quorum that answers has a member that holds all that was shown. Polls did not change for this.
The catalog brings the files, and `/readyz` waits for them.

A keeper that is too small for a file stores the verdict on the sender's word, and votes for it. Its vote says so, and a poll still needs the file at two sites. If the keepers lack it, the largest peers of each site are asked too.

A floor that nobody can reach would refuse its job for ever. So floors wait those 1.5 s, in which the verdicts that were never acknowledged are passed over, and are laid only for a holder that still answers.
If every copy is lost after that, the keepers say so, and `recover` lifts the floor.

**Test.** `sim/src/tests/handovers.rs`. `answers/model` checks every interleaving of two handovers with floors, and of votes without files. It finds the planted flaws `VotesBelowFloor` and `CountsVotesWithoutFiles`.

**Cost.** Surveys, votes and the record of the keepers have new fields. While a peer of 0.2 is alive there are no floors and no votes without a file, so a handover waits for copies as it did.
A disk that goes back to 0.2 with floors takes a new identity. In a fleet of mostly small peers, a large file is only where it fits, so its job is refused while fewer than two sites have such a peer.

**Tried.** Listing a verdict whose file is lost, beside a peer of 0.2: nobody could copy it, and with no floors the handover never ended (seed 200799 at the time). It is now listed only where there are floors.
Streaming a file to the disk in chunks was not built. It would let small peers hold any file, but they could not verify a tree of it any better.
