# A site that had proved a job while it was away threw the proof away, if it heard of the deletion before the successor

Class 2. Fixed. Found by the outside test of the core.

**Seen.** A site that was cut off proved six jobs. The rest cancelled, resumed and forgot them, and took 2,000 other jobs. After the heal, three to five of the successors stayed unproved, and no disk had the search.

**Cause.** A forgotten job's tree was dropped at once, and a proved job has no ledgers left. [Only ledgers](forgetting-cost-a-line-its-late-progress.md) waited for the keepers to say whether the line goes on.

**Fix.** The verdict that a deletion replaces now waits in the same way, in memory, and goes to the heir (`truth/lineage.rs`). If the keepers list a successor, the peer asks one of them for it at once.

**Test.** The two `a_late_proof_reaches_the_successor_…` in the simulator's `tests::heirs`.

**Cost.** A stopped job's tree stays in memory for a beat and a round trip after its deletion, and while the keepers are out of reach. It is [now on the disk too](a-crash-after-a-forget-lost-a-late-proof.md).

**Tried.** On paper, to obey a deletion only once the successor is known. That closes the last beat too, but every vote on a deletion would wait for a second canvass, and for good if the successor's record is lost.
