# Judging a run from outside

**The problem.** The promises are about what clients see, so the check has to rest on what they saw, and not on the
system's account of itself. But the promises have limits, and a limit that is recognised loosely excuses every bug
that happens under a fault, which is where the bugs are. The choices below are reasoning; none rests on a measurement.

**No general linearizability search.** The best-so-far is a minimum register whose writes come from inside the fleet, and
clients never see them. What remains is that a read must be no worse than every read that returned before it began. That
is a prefix minimum and a binary search, with none of the exponential cases of a search like Knossos or Porcupine.

**Limits are recognised narrowly, and counted.** The easy rule, to excuse anything near a fault, was rejected. An answer
may go back only if every better one was marked `without_quorum` and its peer may not have heard of it, or if most
keepers may have lost their disks together. A client that sent `seen` is never excused. The verdict counts what it
excused, so a run that passes on excuses shows it.

**Two sites, without seeing a disk.** Counting the live sites at the moment of an acknowledgement is wrong both ways: it
blames a retry whose first attempt was stored before the fault, and it misses a one-way cut. Instead a fact spreads
from where it can have arisen, as fast as the faults allow, and the acknowledging peer must be able to have heard of two
sites. A job arises at its submission. A solution or a proof has no visible birth, so two lower limits stand in: the peer's
own previous answer, and for a synthetic tree the time by which the fleet can have expanded all its nodes.

**Throughput has to hold late, not early.** The first good window after a crash is nearly always the very next one, since the
survivors still have their own work. A fleet that never rescues or steals again would pass. So the check asks for a good
window in the last 20 s of the 60, and compares with the time before the *first* crash, so that a slow decline cannot lower
its own standard.

**A hole in the keepers' rule, found on paper.** Let a value be on keepers A1, A2, B1 and B2, and wipe site A: three
keepers of nine, which is not the stated gap. If a booting keeper may count empty disks towards its quorum, A1 can catch up
from A2, A3, C1 and C2, and A2 likewise. A read from sites A and C then misses the value, unless gossip has brought it first.
The checker does not excuse this.
