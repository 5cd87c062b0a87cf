# An original with no plan had no proved variant

Class 5. Fixed.

**Seen.** Leaving out the town that was cut off gave exit code 3, or 2 for a file with no places. A `Study` of such a file raised an error at once.

**Cause.** Only `optimal` counted as proved, and the variant was started from an answer with no tree.

**Fix.** `infeasible` is proved too, and gives no start. The last line states both results. A study's first plan may have that status.

**Test.** `an_original_with_no_plan_has_variants_also_from_a_fleets_answer` in `crates/cli/tests/end_to_end/what_if.rs`, and `test_a_study_may_begin_with_no_plan`.

**Cost.** `Study(...)` no longer raises `Infeasible`.
