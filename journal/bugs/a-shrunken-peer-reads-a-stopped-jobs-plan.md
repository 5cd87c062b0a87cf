# A peer reads a stopped job's plan from its disk though it has no room for it

Class 4. Open. It is what is left of [the plan that a small peer fetched](a-small-peer-fetched-a-stopped-jobs-plan.md).

**Seen.** A peer of 64M with a stopped job's draft of 77 MB on its disk reached 175 MiB as it started. A peer has such a plan if it once had more `--memory`, or fetched it under an earlier release.
By the code, a draft's outputs also come whatever room there is, since an offer does not say their size. They have at most 31 MiB.

**Cause.** A peer offers a stopped job's progress, and hands it to a successor, only once it has read it (`needs_no_room` in `truth/job/storage.rs`).

**Tried.** On paper, to leave it unread, as a running job's is. It then looks like no progress at all, so forgetting the job would delete what may be the only copy before its successor has it. It needs a state of its own in `truth/kept.rs`.

**Test.** `a_peer_that_has_lost_the_room_for_a_stopped_jobs_plan_leaves_it_on_its_disk`, in `sim/src/tests/rolling.rs`, is expected to fail.
