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

**What is left.** Gaps are searched on one machine, not by the fleet. A proof within the default limit is an hour or two of one core, so that is bearable.
Anything larger is what `--verify` is for.
