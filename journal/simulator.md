# Showing that the promises hold: simulator, planted flaws, model and fuzzing

**Problem.** The faults that matter are rare orders of events. Real processes give a few hundred faults an hour and no
replay. [The simulator](../crates/sim/README.md) plays a seed in about 18 ms. The bugs that it found are in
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

## The model

The keepers are also checked in every interleaving: see [their page](keepers.md). A first model had 150,000 states with no crash at all, and did
not finish with one. What made it small was to stop the second poll after its read, and to start the first with its value.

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

**A million seeds** from 41,000,000, at 83e843d, took 18 core-hours. They include moves, replacements, sites of over 16 peers, changes of plan
and changes of priority. Three failed: 41727018 on a bug, and 41199339 and 41457183 on wrong checks. All three are mended and kept as tests, but the million has
not been run again since. Seed 41788732 holds, and alone takes minutes.

**For 0.3 the million has not been run.** A seed now takes 70 to 95 ms of one core, so a million would take about 25 core-hours. These ran, from 900,000,000 on, and no seed twice:

| Code | Seeds | Broke a promise |
|---|---:|---|
| a2d687eb, a release build | 42,500 | None |
| Three working states between that and 13a46424, optimised and with assertions | 88,000 | Two, both mended: [a peer that never got ready](bugs/a-peer-owed-a-verdict-that-it-could-not-check.md), and [keepers that were never taken in](bugs/two-moved-keepers-were-heard-in-turn.md) |
| 13a46424, built so too | 9,000 | None |

Neither of the two gave a wrong answer or took one back. Then 303,800 more ran, from 2,000,000,000 on, with assertions, and no seed twice. A build for the one processor, with link-time optimisation and mimalloc, was only 9% faster.

| Code | Seeds | Broke a promise |
|---|---:|---|
| 6c85a7a4 | 80,800 | Three, all mended: two for [a job that waited for ever](bugs/a-suspect-never-ends-its-turn.md), and [a wrong check](bugs/a-check-demanded-a-deletion-that-no-disk-held.md) |
| f9940ccc | 82,800 | One, a known issue: [a job left the list](bugs/a-torn-file-takes-a-queued-job-off-the-list.md) under version 9, with every copy of its file lost |
| 4ffe5e8c | 29,800 | None |
| c684b9de | 69,400 | One, mended: [a peer that never got ready](bugs/a-peer-waits-to-store-an-end-without-a-file.md) |
| 68ab4473 | 41,000 | Two, both open: that known issue again, and [a new peer that waits for `recover`](bugs/a-new-peer-waits-for-its-old-address.md) |

None showed a wrong cost, bound or proof. At that rate a million would have about 20 failures.

Seven seeds had lost a quorum at cc5add4, and four had failed the check of recovery. A change of the protocol gives them other victims and delays, so that they pass says little.
Their fleets and schedules were therefore played with 100 other sets of victims and delays each, at 13a46424. All 1,100 runs held, and outlived 2,130 blows. The same was not played at cc5add4, for comparison.

The first campaign, at 7ca5bc1, failed on two seeds: one bug and one wrong check, both in
[bugs-found.md](bugs-found.md). Each widening of what the seeds draw has found something, so the next one probably will.

## Release 0.4

1,028,000 seeds ran, from 7,100,000,000 on, in release builds, and no seed twice. None showed a wrong cost, bound or proof.

| Code | Seeds | Broke a promise |
|---|---:|---|
| a2b56a41 | 464,000 | 7100024358 (`no_subtree_lost`), 7100121849 (`no_subtree_lost`), 7100217014 (`no_subtree_lost`), 7100344840 (`never_worse`), 7100350639 (`no_subtree_lost`), 7100355144 (`no_subtree_lost`), 7100360594 (`no_subtree_lost`), 7100386665 (`never_worse`), 7100431792 (`no_subtree_lost`) |
| d47904fd | 132,000 | 7100478965 (`progress_kept`), 7100574447 (`no_early_end`), 7100576922 (`no_early_end`) |
| 8ebede70 | 176,000 | 7100704679 (`no_subtree_lost`) |
| de9550d4 | 256,000 | 7100860639 (`no_subtree_lost`), 7100944998 (`no_subtree_lost`) |

One was [a poll that never ended](bugs/a-poll-took-an-old-boot-for-a-new-one.md), and three [a job that two peers swapped](bugs/two-peers-swap-a-lighter-job.md). Two met a deadline that still gave a job of low priority one turn in 64.
Three were traced only later, to [a restored keeper](bugs/a-restored-sole-keeper-believed-itself.md), [a short absence](bugs/a-short-absence-failed-a-sound-job.md) and [a torn plan](bugs/a-torn-plan-put-older-ledgers-back.md), and two followed the damage of every disk that held [a job](bugs/a-job-with-no-record-left-is-not-listed.md) or [its deletion](bugs/a-deletion-that-no-disk-kept.md).
7100355144, and those at the last two commits, were not examined.
