# A job whose record is lost on every disk stops the list

Class 2. Open.

**Seen.** In three sites of one, the record of one job was torn on all three disks during a blackout. Every other job could be read by its id, and new ones were taken.
But the list was refused, and with it names, `status` and `export --all`, until `gridwise recover`.

**Cause.** The keepers know that they have lost a job, and keep a floor for it. An entry of the list has the job's name and what it resumes, and no disk has those any more.

**Fix.** None. The refusal names the job and `recover`, which gives the job up and changes nothing else. `GET /v1/jobs?without_quorum=true` lists the others meanwhile.

**Test.** `a_job_whose_record_every_disk_has_lost_leaves_the_others_on_the_list` in the simulator is expected to fail.

**Cost.** None.

**Tried.** On paper. Leaving the job out loses it unsaid, and `export --all` would report success. Listing it without a name misleads clients, which look names up in the list: if the lost job had resumed another,
`result NAME` would give that older job's worse answer. What would do is a list that names lost jobs apart, for clients that ask for it, and that then refuse every name.
