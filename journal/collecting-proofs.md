# Collecting a fleet's proof

**The problem.** A ledger says that a subtree is finished long after the machine that holds its proof has died.

**Options.**
- *Copy each fragment to a second site before its code is published.* One core writes about 60 Mbit/s of proof, which is more than a
  whole slow link carries. Not built.
- *Make proofs part of the ledger, and reopen the codes of a dead peer.* The ledger would no longer only grow, and a full disk could
  hold up an answer. Not built.
- *Keep proofs out of the protocol.* A fragment stands by itself, given the plan and the solution that it rests on. Whoever collects them sees what
  they cover, and searches the rest again. Crashes, torn logs, full disks and partitions are then all the same thing, a gap. **Chosen.**

Presolve cannot be repeated exactly, so its proof (at most 9 MB on `fibre`) is part of the plan, and every peer that searches keeps a copy. If all
copies are lost, the collector solves the job afresh.

**Fetch, then search, or both at once?** `scenarios/certificate.toml` has six peers of one thread behind shaped links, with five kills, a wiped disk, a
machine that never returns, and a site cut off for 12 s. The search took about a minute, on a loaded machine. One run each:

| | Collected in | Certificate | Busiest link, over 10 s | Checked in |
|---|---|---|---|---|
| Fetch, then fill the 25 gaps (7563e8b) | 835 s | 3.05 GB | 11.3 Mbit/s | 4.5 s |
| Fetch and search at once | 140 s | 2.49 GB | 10.4 Mbit/s | 5.6 s |

We had expected the search to be the slow part. It is the link: fetching took longer than solving the whole job again on one core would have. So the
two race, and the collector stops as soon as either has closed the last gap. One chunk of 128 KiB is in flight for each site, behind all of the protocol's messages.

**Who searches the gaps?** At first the collector did, alone. Reopening the job's ledgers would break the rule that they only grow. So the gaps are a job of their own, with the same file and plan, whose
cursors pass through what is covered (`search/gaps.rs`). Stealing, rescue and receipts then come for nothing, and the protocol has not changed. The collector searches too meanwhile, so it never depends on that job.

One such job is not enough, since what other sites make of it must cross the slow links again. With six peers on three cores, and two sites wiped after bip42u was proved, the job brought 139 and 154 MB of the
430 that were missing. Collecting took 35 and 36 s, against 28 and 29 s for the collector alone (d8bd21d, two runs each). So the collector now fetches from other sites only for as long as the fleet took to make
those fragments, and then submits what is still missing. Each round brings at least its own site's share, and all together cost the fleet about three times the gaps.
With more sites they would cost more, so [they end at twice the job](bugs/the-rounds-of-a-proofs-gaps-had-no-limit.md).

`scenarios/certificate-gaps.toml` with bip42u, on 24 peers with a core each, three runs alternately:

| | Proved in | Certificate | Collected in | Rounds |
|---|---|---|---|---|
| The collector alone (655e5ea) | 2.5 to 2.9 s | 640 MB | 22.9, 23.4, 26.0 s | |
| The fleet, in rounds | 1.4 to 1.5 s | 29 MB | 4.7, 5.3, 5.4 s | 2 or 3, which brought 11 to 12 MB |

**That is no clean comparison.** The solver changed between the two, and both its search and its proof shrank. Collecting went from about nine times the job's own time to under four.

**What is left.** Keeping a gaps' job within the collector's site would save two thirds of its work, but the scheduler has no such notion. A fleet that shares few cores is slower than the collector alone.
