# A plan that was edited by hand was still "the same, and that is proved"

Class 1. Fixed.

**Seen.** A cable was repriced or redrawn in a GIS. `compare` showed it as changed, and yet ended with the costs and the status of the untouched plan.

**Cause.** Those come from the file's head, which a GIS keeps as it is.

**Fix.** The head has a `seal`: a digest of itself, and of each feature's course, status and amount (`plan/seal.rs`). If that does not fit, the head is dropped, and the plan costs what its features add up to, unproved. The seal guards against mishaps. It is no signature.

**Test.** `a_file_that_was_edited_or_names_no_instance_opens_and_proves_nothing` in `crates/cli/tests/end_to_end/what_if.rs`. The chains in `chains.rs` read every plan back, so they fail if a sound file loses its seal.

**Cost.** One more field in a plan.
