# After a stopped job was restored, `may-wipe` never said yes for a machine that was down

Class 5. Fixed. Found by the outside test of the fixes to copies. No release had it.

**Seen.** It said that the machine might hold that job's search, so `--wait` never returned. The job had not been searched in this fleet.

**Cause.** A job [may have a search](may-wipe-overlooks-a-dead-machines-search.md) if its end counts some nodes. An export brings the count, and no search.

**Fix.** Only an end that a peer of the fleet has made counts (`truth/job/holding.rs`).

**Cost.** None.

**Test.** `a_dead_machine_holds_no_search_of_a_job_that_was_restored_as_stopped`, in `end_to_end/wiping.rs`.
