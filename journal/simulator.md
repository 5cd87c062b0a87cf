# Showing that the promises hold: simulator, planted flaws, model and fuzzing

**Problem.** The faults that matter are rare orders of events. Real processes give a few hundred faults an hour and no
replay. [The simulator](../docs/simulator.md) plays a seed in about 18 ms. The bugs that it found are in
[bugs-found.md](bugs-found.md). None gave a wrong cost: they were stalls, wasted work, and one promise stated too widely.

## Checking a ledger without knowing the solver

Rule 2 speaks of "the first optimum", which only the solver's own order defines. Enumerating optima would tie the check
to one encoding of solutions and to vertex branching. Instead: while a ledger lacks an optimum, a fresh one-thread search
of *some* open subtree must still find one. That holds for any problem and any technique, is cached by code, and fails at
the step that does the harm, not minutes later. Brute force still judges the final answer.

## The first 1,000 seeds passed, which proved nothing

Planting a flaw for each rule showed that two of eleven went unnoticed in 2,000 seeds.

| Flaw | Why it hid | Change | Third catch, before and after |
|---|---|---|---|
| Rule 1, codes as bare bits | Two fresh runs of a node branched alike, so rival splits hardly arose | Each cursor of the table problem has its own mood; one run in seven is long partitions | never; seed 910 |
| Rule 7, voting at boot | Gossip mends a wiped keeper in 100 ms, unless it wakes beside one that was cut off | One run in seven cuts off each site in turn while sites are wiped | never; seed 685 |
| Rule 7, no checksum | Most torn records fail to decode anyway | Tears favour the end of a record, where the verdict is | seed 1,329; seed 365 |

The other eight are caught three times within 150 seeds. The two rare ones come about once in 300 seeds, so CI demands one
catch in 2,000, not three: any change to the protocol reshuffles the runs.

Rules 3 and 4 bind the solver, which keeps changing. Their flaws therefore sit in the simulator's own table problem and in
a wrapper around any cursor. Rule 3 showed in 1 schedule of 7,000 in the design's model, and here in about 1 of 50, because
the table problem breaks ties at every eighth node and the check does not wait for a wrong answer.

## Rule 9's second gap is wider than designed

The design said that reads go back only if *most* keepers lose their disks together. Seed 16118 did it with two of four.
Let a quorum hold a value. Two of its members come back with old disks, and the rest of it is out of reach. The keepers that
can talk are a quorum, all booted, and none has the value. That is exactly what they would see after a blackout in which
the unreachable ones died, so they must either vote or leave such a job unreadable until it ends.

| Option | Costs |
|---|---|
| Vote only after hearing from every keeper | After a blackout, one dead keeper of 15 hides the best-so-far for the rest of a 30-hour run |
| Trust no old-looking disk in one's own site | One site's rollback is harmless, but a blackout that also loses a site hides it likewise |
| **Vote, and state the gap** | It takes a disk restored from a backup, a second loss at the same time, and a partition. `seen` still protects each client |

## The model

`register/model` runs the real `Poll`, `Keeper`, `Verdict` and quorums under stateright, with two clients one after the
other. The first version had 150,000 states with no crash at all, and did not finish with one. Stopping the second poll
after its read, starting the first with its value, and crashing like keepers in order brought one crash down to 32,000.

| Keepers | Faults | States | Reads go back |
|---|---|---|---|
| 3 in 3 sites | 1 crash: plain, wiped or rolled back | 31,701 | never |
| 3 | The same, and a vote may be overtaken | 301,375 | never |
| 3 | The same, with `cancelled` racing `optimal` | 1,038,976 | never |
| 3 | 3 plain crashes, so a blackout | 1,494,948 | never, and clients are answered again |
| 3 | 2 crashes of any kind | 3,560,657 | only if two of the three disks are lost |
| 3, and 2 stand-ins | The 30 s last resort | 23,344 | only after an answer without a quorum |
| 4 in 2 sites | 1 crash of any kind | 621,187 | never |
| 4 | 2 old disks | until found | yes: the wider gap |

Rule 8 holds in every state. Without the sync, the write-back, the catching up or the confirming round, the model finds the
bug within a second. Four keepers with two crashes of any kind did not finish in 40 minutes of CPU, so the *exact* edge of
the wider gap rests on the simulator, whose checker excuses nothing beyond it.

## Fuzzing

The mutator is our own 50 lines, not libFuzzer: a random message dies at its first job id, and what matters is a nearly right
one that reaches a peer in mid-search. So the good inputs are taken live from simulated fleets, and records get a fresh
checksum. There is no coverage feedback. An allocator counts each session's peak. A first version ran at 2,500 messages a
second, because every mutated spec is a new job; limiting those to 20 a session gave 50,000.

| Target, 10 million inputs each | Seconds on 4 busy cores | Most memory held | Found |
|---|---|---|---|
| Steiner and synthetic files | 16 | 2 MB | |
| Towns and routes, as CSV and GeoJSON | 100 | 9 MB | |
| Certificates, mutated inside their compression | 269 | 2 MB | No false claim was accepted either |
| Plans and solutions | 21 | 3 MB | Two panics, on the first try |
| Messages, to live peers | 188 | 23 MB | |
| Records, at boot | 225 | 5 MB | |

These ran between commits c1cd28e and c846df8. CI runs 20,000 to 200,000 of each.

Every collection in the protocol that a message or a request can grow has a `MOST_*` constant, or is keyed by something that
has one. The exceptions are the ledger, whose size follows the workers, and two tables keyed by authenticated peers that
expire within seconds. The simulator also holds each peer to its threads and to eight queued operations for each record.

## The campaign

`gridwise sim --runs 100000 --threads 8`, a release build of commit 560430f: seeds 0 to 99,999, **no promise broken**. It took
399 s on a loaded machine, and 1,773 s of CPU. Its fingerprint is 4566431896095225294.

| Virtual time | Steps | Faults | Jobs | Steals | Rescues | Replies checked |
|---|---|---|---|---|---|---|
| 51 days | 393 million | 666,515 | 160,207 | 902,311 | 143,231 | 24 million |

The faults are harsh enough to reach the stated limits. 6,396 jobs lost every disk that held them. 383 reads went back for
want of a quorum and 58,365 after lost disks, all to clients that had not seen the better answer themselves.

It was repeated at 98f3dab, after further changes to the protocol: none broken, 220 s, fingerprint 8989770321032839438.

The first campaign, at 7ca5bc1, failed on two seeds: one bug and one wrong check, both in
[bugs-found.md](bugs-found.md). Each widening of what the seeds draw has found something, so the next one probably will.
