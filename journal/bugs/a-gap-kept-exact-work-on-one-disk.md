# Exact work that reached a successor with a gap late stayed on one disk

Class 2. Fixed. Found by the outside test of the core.

**Seen.** A machine was cut off and searched on, while the rest cancelled the job, resumed it with a gap, and forgot it. Long after the heal it was wiped, as `may-wipe` allowed. The next resume, with no gap, lacked its 10,000 nodes.

**Cause.** A search with a gap keeps the exact work of earlier jobs apart. Gossip carries only what holds within the gap, so the neighbours looked level.

**Fix.** Neighbours also compare how much exact work they hold of such a job. One that has less fetches the other's stored ledgers, and is soon not ready without them (`catch_up/debts.rs`).

**Cost.** While a resumed job runs with a gap, peers that are no leaves compare their searches every few seconds.

**Test.** `exact_work_that_reaches_a_successor_with_a_gap_late_is_copied_while_that_runs` in `crates/sim/src/tests/wiping.rs`.
