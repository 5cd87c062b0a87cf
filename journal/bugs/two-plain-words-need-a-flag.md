# Origins or kinds of cable that are all unknown words need a flag

Class 5. Cannot be fixed. Found by the outside test of the readers' fixes.

**Seen.** Buildings whose `source` is `Vertrieb` or `Begehung` are refused without `--column source=none`, and so are `SIM`, `OSM` and `IBGE`. Cables that are `ilmassa` or `vedessä` under `asennus` are refused without `--column status=none`. 0.4 read them.

**What is mended.** [Known origins](a-mark-passed-for-an-origin.md), such as `google` and `microsoft`, need no flag. Nor does a column whose heading is known to be about something else, as `pose` is, or whose values all say where cable runs, as `aérien` and `souterrain` do.

**Why the rest cannot be.** These files have two readings with different plans. They differ from [an unknown yes and no](an-unknown-mark-loses-an-exchange.md), and from [an unknown status](a-status-in-an-unknown-language-is-built.md), only in what their words mean.
`SIM` is a yes in Portuguese, which a planner may have typed over an origin. To read them would bring those wrong plans back, so the message names the column and the flag.

**Test.** In `crates/maps/tests/imports/spellings.rs`: `where_cable_runs_and_whose_it_is_are_no_statuses`, and the expected failure `two_origins_or_two_kinds_of_cable_need_no_flag`.
