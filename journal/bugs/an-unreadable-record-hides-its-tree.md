# A peer that could not read an ended job's record refused the job for good

Class 4. Fixed.

**Seen.** With [a tree left on the disk](trees-of-ended-jobs-fill-the-memory.md), a bad sector under its record made that peer refuse the job and cast no vote on it, though its neighbours had the tree.
A peer could also let go of a tree whose record it had just failed to read. And a damaged record that an operator put back was not looked at again.

**Cause.** Only a record that read back as damaged was fetched from a neighbour, and from then on only neighbours were heeded. A read that failed was merely repeated.

**Fix.** A read that fails counts as damage while it is repeated: the tree is kept or fetched, and the record is written again. Any later read that succeeds brings the tree back. The refusal says that the record is damaged.

**Test.** `a_tree_that_was_left_in_a_record_which_cannot_be_read_is_fetched_again` and `a_tree_whose_every_record_has_rotted_is_shown_once_one_is_put_back` in `crates/sim/src/tests/memory.rs`.

**Cost.** A passing read error costs a write.
