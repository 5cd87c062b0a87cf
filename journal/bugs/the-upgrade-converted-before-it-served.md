# After an upgrade from 0.3, a fleet was dark for two syncs a job

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** With 2,000 jobs and syncs of 10 ms, the first answer came after 48 s. 15 s are promised.

**Cause.** Each record was rewritten and synced before the peer listened.

**Fix.** A start converts for 5 s at most. Earlier formats are read anyway.

**Cost.** Some records keep their old format for several starts.

**Test.** `a_slow_disk_is_not_converted_whole_before_its_peer_serves` in the end-to-end `machine.rs`.
