# Telling a sick peer from a bad job

**Problem.** Any worker's error or panic failed its job for the whole fleet. And a job that aborted its peer was rescued
onto the next, for ever. A peer cannot tell which of the two it has met, so both need one rule.

On six real peers with eight small files, `prlimit` left one or two peers 72 to 340 MiB of spare address space. Of 12
such runs, three ended with six valid jobs `failed`. With all six held to 100 MiB of spare data, `fibre/G107` killed 236
processes in a minute and still read `running`, and the small job beside it failed.

## The rule

A peer that fails says so to everyone, hands the work to the peer that has failed least, in the site that has, and rests
for 1 to 32 s. The job is set aside when **no peer is left that might do the work**: it has failed in two sites, and

- twice at every peer; or
- eight times at every live peer, if some seem to be away, which gives those about two minutes; or
- once at eight peers that were well until then, from every live site. That spares a fleet of 900 from trying them all.

A failure is void once anyone gets past that work, which the ledger shows. So nothing adds up over a long run.

| Set aside when the same work has failed | Simulated runs of 2,000 that broke a promise |
|---|---|
| Once, as before | 284 |
| At two peers, in two sites | 98 |
| At three peers, in two sites | 52 |
| By the rule above | **0** |

A quarter of the runs have sick peers, and always one healthy machine. The first three rows were throwaway edits of
`candidates.rs`. Any small count loses, because a sick peer is always idle, and so is the first to steal what another dropped.

A self-test before a peer may accuse a job was not built: a peer that is short of memory passes any small test.

Afterwards all 96 jobs of the 12 real runs were proved. G107 was set aside after 27 and 33 s in two runs, and about 25 deaths, and the job beside it was proved.

## Who decides

At first any gateway did, and a peer that is alone is its own. One that was too small for a job was cut off for 630 s, found that no
peer had the memory, and within 0.4 s of the heal every peer showed `failed`.

| | |
|---|---|
| A gateway decides, but only while a quorum looks alive | It needs no message. But it is still one roster, and that one may lack the large peer while all others have it. Not built |
| The keepers refuse to store a `failed` that they doubt | An end spreads with the catalog, and stops the workers before any keeper is asked. Not built |
| **A gateway proposes, and a quorum of keepers agrees, each by its own view** | One more round trip, on a path that has already taken many seconds |

A quorum's views can be stale together, too. After a cut between all three sites, two small ones may meet first, and neither has heard the large peer for ten minutes.
So an absence counts only for as long as the judge has itself been in touch with a quorum.

## Which deaths count

Power cuts and `kill -9` are frequent here, and a long presolve may meet several, so counting unclean stops would set
healthy jobs aside. Only deaths that leave proof count (`peer/autopsy.rs`). An abort's signal adds a byte to a file.
A kill for memory raises the kernel's `oom_kill` count within one boot of the machine. Another file, never synced, says what each thread was doing.

A death with two jobs at hand counts against neither. Both then take turns for the whole peer, so the next has one suspect.
A turn has all the threads, and its workers stop together.

A killer outside the kernel, such as `systemd-oomd`, looks like `kill -9` and is not counted. `--memory` should act before it does.
The kernel's count has been tested only with made-up values.

## What went wrong

- **Peers did not meet at one subtree.** When every node was bad, six peers each failed at different ones, and the job still ran
  after 150 s. A failure now also counts against the search *as it stands*, and is void once that has one more node.
- **A gateway that could not load the job** passed on no ledgers and rescued nothing, so one healthy peer of five sat idle.
  Such a peer now comes last in the order of roles.
- **Sick peers took themselves for the whole fleet** after losing their rosters, in 6 of 10,000 seeds. A configured
  site or seed that is not heard from now counts as a peer that is away.
- **With no thread to spare** a peer waited for ever to parse a file. It now keeps one in reserve.
