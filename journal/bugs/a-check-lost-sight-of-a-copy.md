# The simulator lost sight of a copy that had outlived damage to its disk

Class 5. Fixed. Found by fresh seeds.

**Seen.** Seed 9400013210 broke `Durable`: a submission was acknowledged while only one site had its file. The other had voted with the file on its disk, and was wiped while that vote was on its way.

**Cause.** The check was wrong. It allows for a copy that is lost after the submission was sent. But it struck a disk off at any damage, until the job was written there again. Rot in another record had done that, so the wipe went uncounted.

**Fix.** After damage it looks at what the disk holds (`checks/durability.rs`). Damage that spares a job is no longer counted as its loss either.

**Test.** That seed is in `seeds_that_once_broke_a_promise_keep_it`. `a_submission_is_excused_by_a_copy_that_was_lost_meanwhile_and_by_no_other_damage`, in `sim/src/tests/flaws.rs`, holds both sides.

**Cost.** None in the product.
