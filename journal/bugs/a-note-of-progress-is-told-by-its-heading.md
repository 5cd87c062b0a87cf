# A note of progress was told from a road's attribute only by its heading

Class 1. Fixed. Found by the outside test of the fix for notes of progress.

**Seen.** The roads have `built=yes`, `complete=Y` or `resurfacing_status=planned`. Their plan, written with `--all-attributes` and unedited, was in part paid again as `--existing`, where 0.4 took it as built. A planner's own `lifecycle=planned`, `planned=yes`, emptied `status`, or blank among dates under `built` was passed over, and that cable was free.

**Cause.** A plan had its roads' attributes under their own names, and did not say which those were. A list of headings guessed.

**Fix.** Each cable lists them in `of_road`. All other columns are the planner's, and are read as any layer's (`read/tags/progress.rs`). On new cable, a road's status or flag also gets `road_` before it, so that no note is written over it. A date under `built` or the like is a yes, and a `status` that is emptied in places is asked about.
An older plan has no list. There a column is the roads' if no drop has it, and each cable has what the road under it says (`import/inherited.rs`). If the roads say otherwise, and the column would make a cable unbuilt, `import` asks.
A prefix alone was weighed: it cannot tell `cycleway=proposed` from a planner's `works=pending` unless every attribute is renamed. To list the values too needs no prefix, but a GIS rewrites dates and flags, which would pass for edits.

**Test.** `a_roads_own_flag_is_no_note_of_progress` and the tests after it in `crates/maps/tests/imports/progress.rs`, one on a plan that 0.4 wrote. `laws/built.rs` does the same for random maps.

**Cost.** One more column, and new names for a few. A planner's column is asked about wherever a layer's would be. An older plan's notes must be named if no drop has one. So must notes that are written over a road's own column, such as `state`.
