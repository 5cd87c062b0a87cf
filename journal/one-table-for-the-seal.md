# One table for the seal

**The problem.** Each bug about an old disk had added a condition to `answers/seal.rs`, until 21 functions graded six kinds of evidence and nobody could say when a seal holds.
The model check claimed to cover all that safety rests on, but never had a silent outsider. And no page said which faults a disk may have.

**Now.** [disks.md](../docs/internals/disks.md) lists the faults. `disks.rs` turns what peers tell into one `Seat` for each keeper. `seal.rs` is a pure table of three rows over seven conditions. The tests of the old file are in `disks.rs`.
Writing it showed that the old functions mixed two questions: whether those present know all, which is asked again for each damaged job, and whether a rival could say the same, which is not. Those are the table's columns.

**It decides as before.** Both were run on 1,820,376 cases, of which 857,337 seal: 13 states of a disk on nine shapes of up to nine keepers, with and without a retired site, a silent outsider and a final verdict.
Up to four keepers that is every case, and beyond a sample. None differed. 550fb3df has the old rules.

**Outsiders in the model.**

| Try, with two machines and two gateways | States |
|---|---|
| Everything at any time | Not finished in 200 s |
| The restores and the proposals in a fixed order | Over 770,000, and not finished in 25 s |
| **Also, each client waits for its gateway's handover** | 32,219 for one restore, and 52,696 for two |

The restores still fall anywhere in a handover, and so do the questions to outsiders. What is left out is a poll in the middle of its own gateway's handover, which the other models have.
The model found [a read that goes back](bugs/outsiders-were-asked-once-a-boot.md) at once. Without rosters it finds the known limit, so it can tell the two apart.

**A guess that stays.** A directory from before 0.5 is judged by its files' times, [wrongly in one case](bugs/an-old-release-covers-up-a-restore.md). Counting each as a copy was built, and undone.
