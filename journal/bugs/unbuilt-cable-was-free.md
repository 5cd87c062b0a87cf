# Cable was free unless a listed word stood under a listed heading

Class 1. Fixed. Found by the outside test of files.

**Seen.** Planned cable was free under `fibre_stat` or `status_1`, with the code 1, with a blank beside ones, and in a KML's only folder `Planned`. Built cable was dug again for its `maintenance_status`. A proposed road was dug under `road_status`.

**Cause.** Each line was judged alone, and whatever was not recognised counted as built.

**Fix.** A file's columns of statuses are found once, by headings and values, and printed. An unknown status, two that disagree, and a name or folder that says otherwise are refused. `--built` and `--column status=` settle those. A test had required that the status `B7` be free, and now requires the refusal. See [the design](../reading-files.md).

**Test.** `a_status_is_found_however_its_heading_is_cut_or_joined` in `crates/maps/tests/imports/statuses.rs`, and `a_status_that_is_not_understood_is_refused` in `crates/maps/tests/imports/statuses.rs`, and `two_statuses_that_disagree_are_refused` in `crates/maps/tests/imports/statuses.rs`, and `a_folder_of_lines_that_may_not_be_there_is_asked_about` in `crates/maps/tests/imports/statuses.rs`, and `a_roads_status_is_heeded_or_named` in `crates/maps/tests/imports/statuses.rs`, and `a_respelt_file_gives_the_same_plan_or_its_column_is_named` in `crates/maps/tests/imports/unsaid.rs`.

**Cost.** An inventory with codes or words of its own needs `--built`. A layer of roads gets one more pass over its attributes.
