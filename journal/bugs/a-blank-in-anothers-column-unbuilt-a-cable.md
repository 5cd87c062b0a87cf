# A blank in a road's or a duct's column made a plan's cable unbuilt

Class 1. Fixed. Found by the outside test of the fix for notes of progress. It was in no release.

**Seen.** The roads had `active=yes`. Their plan, written with `--all-attributes` and unedited, paid its drops and fees again as `--existing`. A plan with `built=yes` was merged with a layer of ducts, and the ducts were lost. Cable whose `build_status` was `under construction` was free.

**Cause.** Beside a yes, a blank means no, even on a cable whose layer never had that column. Any flag was taken for a note, but only some of a note's values were read.

**Fix.** A column counts for a plan's cables only if one of them fills it, and likewise for the others. A flag is a note only if its heading speaks of works, and all values under such a heading are read.

**Test.** `a_roads_own_flag_is_no_note_of_progress` and `a_plan_and_a_layer_that_were_merged_keep_their_own_statuses` in `crates/maps/tests/imports/progress.rs`.

**Cost.** The heading was still a guess, until [plans listed their roads' columns](a-note-of-progress-is-told-by-its-heading.md).
