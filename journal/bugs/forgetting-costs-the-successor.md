# Forgetting a resumed job deleted its progress before the successor had stored it

Class 2. Fixed.

**Seen.** A job was cancelled after 15,837 nodes, resumed while other jobs filled the memory, and forgotten. After a restart its successor began from 0.

**Cause.** A forgotten job's progress stayed for 10 s. A successor saved a plan only once it had parsed the file and opened the plan.

**Fix.** The progress stays until the successor's own disk records hold it (`truth/lineage.rs`). A plan that is not open is checkpointed too, so that need not wait for memory.

**Test.** sim, `storing`: `a_forgotten_jobs_progress_stays_until_its_successor_has_stored_it`.

**Cost.** A leaf keeps a forgotten job's progress until its first checkpoint of the successor, and a peer that is too small for the successor until that ends.
