# A road's new surface refused a plan from 0.4

Class 5. Fixed. Found by the outside test of [the fix for notes of progress](a-note-of-progress-is-told-by-its-heading.md), which caused it. It was never released.

**Seen.** An unedited plan from 0.4 has `surface=pavé` or `cycleway=proposed`, and a new survey of the roads says otherwise. `import` asked whether that column says which cable is built.

**Cause.** Any column that differed from the roads was read as a planner's note.

**Fix.** One that the roads still have stays theirs, unless it is named, a drop has it, or its heading suggests a status (`import/inherited.rs`).

**Test.** `the_roads_say_which_columns_of_an_older_plan_are_theirs` in `crates/maps/tests/imports/progress.rs`.

**Cost.** Notes that are written over such a column must be named, as in a new plan.
