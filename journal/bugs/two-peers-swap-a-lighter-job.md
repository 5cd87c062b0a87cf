# Two peers that beat in step swap a lighter job, which hardly advances

Class 4. Open.

**Seen.** In 3 of about 500,000 seeds of the simulator, at a2b56a41: 7100350639, 7100360594 and 7100431792. Beside a heavier endless job, two peers gave each other all their subtrees of the lighter on every beat, over 1,700 times.

**Cause.** A peer with more jobs than threads passes the richest to another holder (`shed_richest_job`, in `schedule/sharing.rs`). If the two gifts cross, both peers are still holders. The job left each fair queue meanwhile, and lost what it was owed there, so its turn does not come.

**Tried.** To pass a job on again only once it has more nodes than the last time. Seed 7100431792 then ends. But two peers that meet after a partition can still give the lighter job under half its share: 0.098 for 0.2. Without the change that case passes, and another gets 0.054 for 0.111.

**Not tried.** To ask that this peer has itself worked on the job since, or to keep a job's account in the fair queue while it is away.
