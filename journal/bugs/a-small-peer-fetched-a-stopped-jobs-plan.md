# A small peer fetched a stopped job's plan that it had no room for

Class 4. Fixed. Found by a test of how large a stopped job's messages get.

**Seen.** The region of Utrecht, with a reach of 50 m, stopped with a draft of 77 MB. A peer of 64M then joined, and peaked at 251 MiB, and at 175 MiB in its next boot.

**Cause.** A peer declines a running job's plan that it has no room for. Nothing asked that of a stopped job's.

**Fix.** The same rule holds for both (`Job::declines`), and that peer now peaks at 31 MiB. Unless gateways of two sites have the room, the small peer names the job at `/readyz`, as it did while the job ran.
[A plan that is already on its disk](a-shrunken-peer-reads-a-stopped-jobs-plan.md) is still read.

The message that was suspected, `Kept`, fits. Only a draft has outputs, and a draft has no ledgers. `so_does_a_draft_that_is_full_of_outputs_of_any_size` holds that.

**Test.** `a_peer_with_no_room_for_a_plan_does_not_copy_it_once_its_job_has_stopped` and `it_copies_that_plan_once_it_has_the_room`, in `sim/src/tests/rolling.rs`.

**Cost.** A stop no longer gives such a search more copies than it had. If only one site has the room, the small peers are unready until another has, or the job is proved or forgotten.
