# Reads that never go back, without consensus

**Problem.** Rule 9: no client may see the best solution get worse, at any peer, while disks are lost. The starting
design gives one way. We kept its shape, a minimum register at a few keepers a job, and changed four things.

**1. Weighted quorums, not a majority of majorities.** Killing four peers of a 3×3 fleet as two and two leaves no
"majority of keepers in a majority of sites". That is 27 of the 126 ways to choose four, and each costs the 30 s last
resort. Instead every site has equal weight, shared by up to five keepers, and a quorum is over half of all weight.
It still spans two sites and survives the loss of one, and any four of nine, or seven of fifteen, may die.
The price: with a site lost, 3×3 survives one more death where the old rule survived one in each site.

**2. No clock.** The danger is a keeper that acknowledges a write, loses its disk, and catches up from the others
before the write reaches them. The design has it wait out the write timeout, which is wrong if a clock jumps. We
add a round instead: the writer confirms that its quorum has not booted since. There was then one moment when all
of it held the value. It costs one round trip, 60 ms, for a new value and nothing for a known one.

**3. Empty disks do not count.** The design lets a booting keeper merge any quorum of disks, "caught up or not".
Take a value on A1, A2, B1 and B2, and wipe site A. A1 and A2 catch up from each other, A3, C1 and C2, and a read
from A and C goes back, with only a third of the disks lost. So a keeper that booted without the job counts for
nothing until it has caught up itself. Disks that hold the job but may be old count only after 5 s without enough
voting keepers, or else a blackout would deadlock. Once every keeper has answered there is nothing more to learn.

**4. Tickets.** A retry at another peer must be the same job with the same keepers, or there would be two registers.
So a client first fetches a ticket, a nonce and the keepers, and the job's id is the hash of that and the file.

Nothing is written for a running job until a client looks, so a fleet that nobody watches pays nothing.
