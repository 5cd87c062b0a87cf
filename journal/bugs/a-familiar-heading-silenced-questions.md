# A familiar heading silenced the questions about a file

Class 1. Fixed.

**Seen.** With 55 small files in schemas that `import` does not list, each with one feature that is not there.

| Was taken unasked | The guess that went |
|---|---|
| A sheet's site with `status=demolished` | That a sheet's `status` is never ours. It is read as a layer's is, if it has one of our words for what is not there |
| Planned duct or a railway beside `osm_id`, a ferry beside `subtype=Road` or `form_of_way` | That one heading shows a schema. These need a second |
| A road with `type=proposed` | That a status there is a kind of road. It is asked about, and left out of BBBike's |
| `rfs_year=2035`, and a `demolition_year` on some rows | That a year is a measurement. It is a date |

**Cost.** A year that some features lack is asked about.

**What is left.** [Any `class` is dug](any-class-of-road-is-dug.md). Three more are sheets of unknown registers, which are [taken row for row](../asking-once.md). Four are on [another page](a-column-added-to-a-schema-is-not-asked-about.md).

**Test.** maps: `tests/imports/claims.rs`.
