# One planner's batch kept every other planner out

Class 4. Fixed.

**Seen.** Once one user had 1,000 unfinished jobs, each submission of any other got 503, "1000 jobs are running already".

**Cause.** That limit was the fleet's, with no share for each user.

**Fix.** A user who has fewer than 40 unfinished jobs, which is a quarter's files, is let in all the same (`has_room_to_run` in `protocol/src/changes.rs`).

**Test.** `one_users_batch_keeps_no_other_user_out` in `sim/src/tests/batches.rs`.

**Cost.** A fleet may run 40 more jobs for each of its users.

**Tried.** Only on paper. A share of the 1,000 would refuse a batch that one user can submit today.
