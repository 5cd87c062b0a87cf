# Judging a run from outside

**Problem.** The promises are about what clients see, so the check has to rest on what they saw, and not on the
system's account of itself. But the promises have limits, and a limit that is recognised loosely excuses every bug
that happens under a fault, which is where the bugs are.

## Options, and the choice

These are reasoning. None rests on a measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Do reads go back? | A general search for a linearization, as in Knossos or Porcupine | The best so far is a minimum register whose writes clients never see. So a read must only be no worse than every read that returned before it began: a prefix minimum and a binary search, with no exponential cases |
| What is excused? | Anything near a fault | Each limit is recognised narrowly, and the verdict counts what it excused. An answer that goes back is never excused. It once was, in two stated gaps, until [the keepers changed](keepers.md) |
| Was it stored in two sites? | Counting the live sites at the acknowledgement. That blames a retry whose first attempt was stored before the fault, and misses a one-way cut | A fact spreads from where it can have arisen, as fast as the faults allow, and the acknowledging peer must be able to have heard of two sites. A job arises at its submission. For a solution or a proof two lower limits stand in: the peer's own previous answer, and the time by which the fleet can have expanded a synthetic tree |
| Did throughput recover? | The first good window after a crash. That is nearly always the very next one, since the survivors still have work. A fleet that never rescued or stole again would pass | A good window in the last 20 s of the 60, against the time before the *first* crash, so that a slow decline cannot lower its own standard. A graph's nodes are [weighed by a run without faults](weighing-nodes.md) |
| Whom do faults hit? | Random victims alone. Once leaves held only excerpts of the ledger, those seldom took every peer that holds the whole | A scenario can pick gateways, relays or leaves, and confine its clients to them. The lab learns the roles from the order of `GET /v1/fleet`, and so still knows nothing of the peer's insides |

A test that proves wrong is replaced, and the replacement [has a separate review](replaced-tests.md).

## What judging found

The bugs are [listed apart](bugs-found.md). These findings shaped the method. The runs are real peers with paced trees, on a loaded machine.

- **Random schedules find what written ones miss.** A throwaway generator drew links, solution sizes and faults for sites of 17 to 30. One of its
  first twelve runs broke `stays_ended` with no link cut: at 200 ms and 1% loss, gateways offered 2.5 MB/s to links that carried about 1 MB/s, and
  their queues never expired. Each site searched the whole tree alone, and with no fault at all jobs went unacknowledged. The simulator cannot see it,
  since it has no QUIC. With bounded lanes (e63c35b) `thin-links` took 65 s for 183 and repeated 3% of its nodes for 34%, and `lossy-links` took 85 s
  for 166. The other 49 random schedules broke nothing.
- **A schedule must outlast the turns of the thing that it tests.** Presolves of 3 s showed nothing. Behind 18 of 7 s an easy job waited 2.1 s,
  and behind 10 of 35 s it waited 21 s. After the fix it waited 0.3 s, and the ten took 137 s for 81, on a busier machine.
- **A fixed script drifts away from the code.** It hardly reached a change to sites of 32 or more, so `wide-sites` was written, with 64 a site.
  It held with 1.2% repeated, and its slowest rescue took 17 s.
- **A pass may show nothing.** In two runs no crash was followed by 60 s of search with every link up, and both passed at 30% of their rate.
  The counts of cases checked and excused are there to show this. `limits` once had 276 excused, since its jobs stop 20 s after a blackout.
- **Aimed faults price the excerpts.** With all gateways and relays of 3x36 peers wiped at once, 1.4% of nodes were repeated, against 0.6% with whole
  ledgers everywhere. After a blackout from which only the leaves of two sites kept their disks, 16% against 6%.
- **Writing the checker found a hole on paper.** Let a value be on keepers A1, A2, B1 and B2, and wipe site A. If a booting keeper may count empty
  disks towards its quorum, A1 can catch up from A2, A3, C1 and C2, and A2 likewise. A read from sites A and C then misses the value.

## Wrong guesses

- **"Slow, but within the promises."** With 5% loss and 10 Mbit/s, one connection stayed backed up, and two peers of a bare quorum refused nine reads
  in ten. We filed it as harmless. It was the bug that the random schedules found later.
- **That right answers were enough.** With two sites wiped and one keeper of the third gone, running jobs were unreadable until 30 s after their end.
  That too was filed as slow, and was one of the reasons for keepers that move.
- **That the checker knew the system.** It assumed three keepers a site where there were five, and so excused too much in larger sites.
- **That every synthetic tree has one optimum.** [Two false alarms](planted-optimum.md) came of that.

[The record of checks](runs/promise-checks.md) has the outcome of each.
