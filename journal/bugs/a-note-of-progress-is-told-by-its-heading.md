# A note of progress is told from a road's attribute only by its heading

Class 1. Open. Found by the outside test of the fix for notes of progress.

**Seen.** The roads have `built=yes`, `complete=Y` or `resurfacing_status=planned`. Their plan, written with `--all-attributes` and unedited, is in part paid again as `--existing`, where 0.4 took it as built. A planner's own `lifecycle=planned`, `planned=yes`, emptied `status`, or blank among dates under `built` is passed over, and that cable is free.

**Cause.** A plan has its roads' attributes under their own names, and does not say which those are.

**Fix.** Only a list of headings has been tried. A plan could put `road_` before each that reads like a status, or `import` could look for the column among the roads. Until then, delete the road's column, and note the works with yes and no under `built`.

**Test.** `a_roads_own_flag_is_no_note_of_progress` and `a_note_of_progress_counts_under_a_heading_that_roads_have` in `crates/maps/tests/imports/progress.rs`, expected failures.

**Cost.** None.
