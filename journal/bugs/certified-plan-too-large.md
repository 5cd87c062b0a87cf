# A certified job ends `failed` if the proof of its presolve is over 256 MiB

Class 4. Open.

**Seen.** At cc5add4, 500 joined copies of i640-111 were set aside with "the plan is too large", though cost and bound had met. That file is proved now, but the limit is still there.

**Cause.** The proof of presolve travels in the plan, and `schedule/worker.rs` fails a plan that is larger than a file may be.

**Fix.** None yet, and none has been tried. Keep that proof on the shelf with the fragments, and only its receipts in the plan. Without `--certify` such a job is proved and verified.

**Test.** `the_size_of_a_plan_alone_fails_no_job`, in `crates/protocol/src/schedule/worker.rs`. It is expected to fail.

**Cost.** None.
