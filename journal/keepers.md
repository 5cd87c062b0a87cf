# Keepers that move, and reads that never go back

**Problem.** Rule 9: no client may see the best solution get worse, at any peer, while machines and disks come and go.
The first design named up to five keepers a site in each job's ticket, by address, for good. It had two faults.

- A healthy fleet could refuse every read of a running job for the rest of a 30-hour run. It was enough to submit with two peers
  up, or with a site cut off, to restart at new addresses, or to replace machines one by one.
- So that dead keepers could not bury an answer, two sites sufficed after 30 s. One partition through the sites, with no death,
  then showed a client `optimal` and afterwards a worse `running`. In 100,000 simulated runs 167 pairs of answers went back
  that way and 40,296 after lost disks, and the checkers excused them all.

## Options

| Option | Verdict |
|---|---|
| Keepers for each job, and a timeout | What we had. A timeout cannot tell a partition from a death |
| Keepers for each job, that move | Each death changes 5,000 sets of keepers, for jobs that nobody reads. Not built |
| One set, changed by Raft or Paxos | A leader and a log, for a value that only improves. Not built |
| One set, whose rival changes merge | Reconfigurable lattice agreement as published (Kuznetsov, Rieutord and Tucci-Piergiovanni 2019). A read must ask every join of the rivals, and the set remembers every removal. Not built |
| **One set, in totally ordered epochs** | The same protocol, but the join of two rivals is the greater, and an epoch's size is bounded |

## The choice

A poll reads and writes a quorum of the installed epoch and of every pending one. A **handover** has a quorum of each earlier
epoch sync the proposal and list its verdicts, and waits until each of those is at some quorum of the new keepers. The catalog copies jobs to every
peer anyway, so a handover only compares 64 digests, and fetches the trees of running jobs. Often it is over in one round trip.

A handover that is slow [hands over only marks](bugs/small-keepers-wedge-the-handover.md), and the files follow.

**A keeper is one boot.** Before, a keeper that restarted caught up on each job, and a writer confirmed in a second round that no
keeper had restarted meanwhile. Now a restart is a change of keepers like any other, and both mechanisms are gone.

**A lost disk is a lost keeper**, since the identity goes with it. If most are lost at once, the fleet refuses until an operator
runs `recover`, where it used to answer from what was left. One case needs no operator: exactly half remain, which is enough to
know every answer, and other peers sit at all of the other half's addresses. That is one wiped site of two.

**After a blackout** no boot is left, so a quorum of disks must do, and an old disk looks like any other. The handover waits for all
keepers, or else for 5 s. Waiting for ever would be safe against old disks, but one dead keeper would then hide every running job
after each blackout. This is the limit that rule 9 states.

**Sites weigh the same**, so any four of nine keepers may die, or any site. An absent keeper that nobody can replace [keeps its weight for a while](absent-keepers.md).
A silent site then keeps a tenth of it, which tips the balance if it returns just as another is lost.

**A damaged disk is a lost one.** Torn disks once left one keeper of three with a verdict. While that one was out of reach, the other two spoke for the old keepers, and a job that had been
`optimal` read `queued`. An old disk cannot know what it has lost, but a failed checksum does. So a peer that finds a job's record damaged takes a new identity.
`sim/tests/health.rs` has both cases.

**Founding.** A peer that knows of no keepers founds a fleet at its first ticket, and tickets name that founding. Wiped peers
that are cut off may well found a rival. It takes new jobs, but cannot answer for the old ones. When the two meet, one epoch takes over both.

The founders are those that answer a ping, which a peer does only once its identity is on its disk. That costs a fleet's first ticket one
round trip, or 1.5 s if a candidate has just died. Two cheaper ways lost:

| Founders from | Why not |
|---|---|
| The roster, without peers whose disks have refused a write (79250f9) | The roster names a peer before its first sync has ended. In 7 of 1,000,000 seeds founders restarted under new identities, and the fleet refused for good with no disk lost |
| The roster, with every peer unfit until that sync | Roles change twice at each start. `a_calm_fleet_never_doubts_a_live_peer` and two tests of pace failed. It was not committed |

**Who.** The first gateway of each site [probes](detector.md) the keepers, since the roster takes 7 s to doubt a peer and a replacement should be done in 3.
In a large site the keepers are leaves: they were the gateways and relays, which one fault can take together.

**Without a quorum** a client may ask for an answer, but only for a proved one, which cannot be worse than any before it.

## Figures

Real peers on shaped links, under load, with paced trees (`scenarios/promises/keepers-*`). Seconds from the last fault until new clients have read the job at up to
four peers of each site:

| After | Keepers in the ticket | In epochs |
|---|---|---|
| Two peers take the job, ten join, one of the two is lost | over 15 | 0.16 |
| A site is cut off at submission and returns, another is lost | over 15 | 0.08 |
| Every peer restarts at a new address | over 15 | 0.66 |
| Six machines are replaced in turn, 4 s apart | over 15 | 0.16 |
| Eight of fifteen keepers are lost, 4 s apart | over 15 | 0.15 |

`submit --wait` on nine real peers, 60 ms apart, in seconds. Medians of 21:

| Job | With the confirming round | Without |
|---|---|---|
| One node | 0.278 | 0.145 |
| 101 paced nodes | 0.447 | 0.377 |

900 simulated peers on a tree of 17 million nodes, with 20 deaths, took 95.4 s before and 95.6 s after. The busiest slow link carried 0.448 and
0.475 Mbit/s, mostly because the roster now has identities.

In 10,000 simulated runs, a quarter of them with moves and replacements, the keepers changed 19,815 times and no promise broke. 2,342 runs lost a quorum
for good and were recovered: the schedules destroy whole sites, and many fleets have only one or two. 2,822 pairs of answers went back within the limit.

`answers/model` runs the real polls, handovers and epochs under stateright, with two clients one after the other:

| Machines | What happens | States | Reads go back |
|---|---|---|---|
| 5 | Two of three keepers are replaced at once | 126,992 | never |
| 4 | Two rival proposals, with no keeper in common | 1,092,846 | never |
| 3 | A change, and a restart or a wipe | 390,627 | never |
| 2 | A change, and two restarts or wipes, so a blackout or one site of two | 44,487 | never |
| 3 | A change, and an old disk | 50,346 | only if the keeper that knows better is given up on |

Three crashes among three keepers, and rivals that reach different quorums of five machines, did not finish in two minutes.

The model finds each of seven planted flaws. The simulator finds a change without a quorum and a vote from a later boot, each within 30 seeds.
In 1,400 seeds it found neither an epoch that is installed empty nor a poll that ignores a pending one: solutions are flooded so fast that they hide both.

## Wrong guesses

- **That a handover could wait for every verdict that it finds.** A job that only one keeper has the memory to store would stop all changes for good.
  It now passes over a verdict that every old quorum has a keeper without, since that one was never acknowledged. After a blackout it waits 7.5 s first, since those disks may be old.
- **That one quorum should hold them all.** With four jobs a second on links that lose 35% of messages, nearly every keeper lacked one to four, and each a different few. A handover
  after a wiped site had not ended 29 s later, when the next site was wiped. Each job is a register of its own, so any quorum will do for each.
- **That pings were harmless.** Any message counted as a sign of life, so they kept up links that one end had dropped, and a peer waited for ever
  to hear from such a neighbour (seed 1441).
- **That every new keeper should list what it lacks.** A site that restarted short of 20 jobs in 2,000 cost the slow links 112 KB in lists and pings, where
  the jobs cost 88. Now restarted keepers are asked only if the others are no quorum.
- **That keepers among the leaves would get files late.** Simulated, a 5 MB submission to sites of 20 takes 1.21 s, against 1.16 s in sites of 3. Having
  the gateways tell the keepers directly saved 0.04 s, and was dropped.
