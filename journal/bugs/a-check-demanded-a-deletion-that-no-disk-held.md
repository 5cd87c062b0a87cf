# The simulator demanded that a job stay forgotten when no disk held its deletion

Class 5. Fixed.

**Seen.** `gridwise sim --seed 10401862`, one of 45,000 seeds, broke `NeverWorse`. A job was proved and forgotten. Then all 11 disks were restored from copies, and later rolled back, to before the deletion.
A peer asked every keeper which jobs were forgotten, heard of none, and showed the job's true optimum. Harsher faults showed the same about once in 5,000 runs.

**Cause.** The check was wrong. The peers held just what they would have held had nobody deleted the job, and [promise 4](../../docs/reference/promises.md) needs one holder to be left.
`lost_disks.rs` learns of such a loss only when the keepers change or an operator recovers. A settled answer needs neither, so it came first.

**Fix.** `checks/changes.rs` follows which disks hold each deletion, whether their machines are up or down. It excuses that one answer only while damage has taken the deletion from all of them.
A peer that drops a deletion by itself is not excused, and costs and bounds are checked as before.

**Later.** Seed 2000012528 showed the same of a list, at 6c85a7a4. A fleet of one forgot a job, and that record rotted. A client's late retry then brought the file again. The peer knew only that it had lost the job's record, so it refused to show the job, but listed it.
Lists now have the same excuse.

**Test.** Both seeds are in `seeds_that_once_broke_a_promise_keep_it`. With the flaw `SettledAtBoot` planted, the same check still fails, at seed 1112.

**Cost.** None in the product. A job whose deletion is lost on every disk comes back, and must be forgotten again.
