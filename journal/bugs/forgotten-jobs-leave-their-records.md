# Each forgotten job keeps a small file, and up to 0.7 KB of every peer's memory

Class 4. Open. It has been made smaller. Some bytes of each must stay, but they need be neither a file nor in memory.

**Seen.** In [the soak](../runs/soak-of-jobs.md) of 20,000 jobs a peer's peak rose from 34 to 53 MiB. It now rises to 48.

**Cause.** Nothing leaks but the jobs' records. A heap profile after 2,000 jobs had 0.37 KB for each, and nothing else that grew:

| Bytes a job | |
|---|---|
| 290 | Its record, in `truth/graves.rs` |
| 40 | Its fingerprint in the catalog |
| 35 | Its id among those whose proofs are no longer kept |

The rest of the peak comes and goes. While the jobs are listed, the asker and each keeper copy every job's mark, two or three times.

No record can be dropped as jobs are named today. Any disk may come back, however old, and offer a job. If it was forgotten it must not return (rule 7). If it was not, that disk may have its last copy, which must be kept.
The offers look alike, and ids are hashes, with no order or age. So the fleet must remember which of all its jobs were forgotten, and that grows with their number.
Nor is the id enough: a peer takes a job's end only together with its spec, which it holds against the id.

**Fix.** In those copies a forgotten job's mark now takes one word, where it took 0.1 KB (`answers/holdings.rs`).

The records still count against `--memory`. A peer of 96M was at half of that after 20,000 jobs, and one that they have filled refuses work until it is given more. Allow 0.7 GB for a million.

**Test.** The end of `jobs_that_come_and_go_leave_memory_descriptors_and_disk_flat`, in `cli/tests/end_to_end/soak.rs`. It is expected to fail. The rest of that test limits the growth.
`a_forgotten_jobs_mark_takes_one_word_of_a_set` holds the smaller copies.

**Cost.** An allocation for each other job in such a copy.

**Tried.** On paper only, to keep the records on the disk alone. The ids stay, so it is not flat either. Every message about an old job would wait for a read, and a damaged record could no longer be written again from memory.

**The design that failed** is one record for all: "every job of a generation before g is forgotten, but these".

1. A ticket carries the keepers' generation, in some bytes of its nonce, since a spec must not change.
2. Now and then a handover raises the generation. Its seal lists every job that may have been acknowledged, and the new keepers refuse other jobs of the old generations. Those that are not forgotten are the exceptions.
3. Peers spread that record, delete what it covers, and answer an old disk's offer from it.

Its rule was built in a short form, in [a patch](more-keepers-and-a-horizon.patch): a keeper drops the records of earlier epochs, and takes an unknown job of those for forgotten.
It loses an acknowledged job. Two sites come back from snapshots while the third is dark, so their handovers miss that job, and nothing tells them so. When the third returns with the last copy, today's fleet shows it as `optimal` again.
With the rule no peer answers for it, nor for the job that really was forgotten. `an_old_job_that_no_handover_has_listed_comes_back_and_a_forgotten_one_does_not`, in the simulator's `forgetting`, is that scene.

**Why no design leaves nothing.** Take disks that are away with n jobs. Through snapshots or a `recover`, the rest may have lost any of those, and forgotten all the others. When the disks return they must keep the first kind and delete the second.
So their state must differ for each of the 2^n cases, which takes n bits, while they hold no job.

It needs no fault either. One ticket serves for any number of files, for ever. With the file of a forgotten job it must give that job, as forgotten, and with any other a new one. So the fleet must hold that set of hashes exactly, at nearly 16 bytes each.
Tickets that expire would lift only this second bound.

Both bounds are on what is stored, and neither is on memory. One sorted file of ids, searched on the disk, would meet them with flat memory and 16 MB for a million jobs.
Peers would have to take a deletion without its spec and wait for a read before they take an unknown job, and witnesses to count the entries of that file. That has not been tried.
