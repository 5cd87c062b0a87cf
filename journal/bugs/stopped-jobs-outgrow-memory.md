# A peer that started, or caught up, read every stopped job's plan at once

Class 4. Fixed.

**Seen.** With 40 cancelled jobs whose plans have 5 MB, a peer of 128M reached 224 MiB as it caught up, and 197 MiB at each boot. The plans and drafts of running jobs that it had no work on did the same.

**Cause.** A boot read all plans together, only to learn their fingerprints. A plan that was fetched or served stayed for ten seconds, and a running job's for good. Only files had a share of the memory.

**Fix.** Plans that no work needs, with the ledgers of stopped jobs, have a quarter of the memory for jobs (`truth/cache.rs`).

- Every plan is read through one queue, once its ledgers have said how large it is. A boot looks at 16 jobs at a time, and the peer is not ready until it has seen all. Nor does it answer a comparison while any wait, or a neighbour would be ready without them.
- Beyond the share the longest unused are let go, but only once the disk has them. A running job keeps its ledgers in memory, and its plan is read back before it is opened, served or given new ledgers.
- While the disk is behind by the share, no plan is fetched and no presolve starts.
- Nothing has to stay in memory for a neighbour, or two full peers could wait for each other. Ledgers are taken whenever they come, and a chunk that is asked for is sent once its plan has been read.

The same peer now reaches about 60 MiB both times.

**Test.** `stopped_jobs_stay_within_the_memory_at_a_boot_and_in_catching_up`, and its twin for running jobs, in `crates/cli/tests/end_to_end/limits.rs`. The simulator's `promises_hold_under_faults_when_plans_are_left_on_the_disk` plays random faults on peers that have room for one plan.

**Cost.** A peer that is over the share reads a waiting job's plan again for each checkpoint of it, and does not race a presolve whose draft is only on its disk. No format has changed.

**Tried.** At first a new peer stuck at 2 plans of 30. A plan is stored only with ledgers, and nobody asked for those of a search with no nodes, so such plans filled the share. A peer that needs the room now asks.
