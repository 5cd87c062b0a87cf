# A retry with a ticket from before an upgrade was refused

Class 5. Fixed. Found by the outside test of upgrades.

**Seen.** A client that retried a submission across an upgrade got 400, though a valid request is promised an answer or 503.

**Cause.** A job's id covers what its release made of the file, so a later release could make a twin. 0.5 replayed the old releases' readings. 0.6 deleted that code, and refused.

**Fix.** With an earlier release's ticket, the peer asks a quorum for the jobs of that ticket. It takes the one whose file, owner and parameters are those that the client sent, and makes a new one if the ticket has none for that file. One with that file and other parameters still gets 400. No old release is replayed.

**Cost.** Such a retry waits for a list of the jobs.

**Test.** `a_retry_across_the_upgrade_finds_its_job` and the test after it, end to end, on the disks of 0.2 to 0.6.
