# Asking once, in place of guessing

## The problem

A layer often holds more than it is given for. GraceTHD's routes include those that are yet to be built, TIGER's lines include streams and boundaries, and the Dutch register keeps
buildings that were pulled down. Each of those gave a wrong plan that was called `optimal`: 20 for 1,020, 2,020 for 4,020, and 2,030 for 120.

[The readers of 0.5](reading-files.md) tried to recognise the telling column by lists of words. Each round of fixes lengthened them, from about 500 entries to about 1,000: `status` in some 30 languages,
Spanish participles to tell `estado` the status from `estado` the federal state, publishers of addresses, and the endings of streets' names. They failed in both directions at once.
Planned cable under `vaihe` was free, and 9 of 21 ordinary layers of duct were refused, mostly for having letters that English lacks. Four pages of bugs said "cannot be fixed",
each because two files differ only in what a word means. That showed that guessing cannot work, and not that the files cannot be read: their owner knows.

## The design

| Rule | Where, in `crates/maps` |
|---|---|
| A published schema is known by its distinctive headings, and is data: which values count, and what they are in OpenStreetMap's tags | `schemas/*.toml`, `src/read/schema/` |
| Our own documented columns, with their English words, are one more such file | `schemas/gridwise.toml` |
| One pass counts the values of every column. Whether they are kinds is judged by their number and their form, never by their meaning | `src/read/kinds/census.rs` |
| Cable, roads and sites go through one sieve. Each column has one role, and each value says there, not there, nothing, or unknown | `src/read/kinds/sieve.rs`, `reading.rs` |
| An unknown value is a question. Questions go to the ledger, the other files are still read, and the import stops before its long work | `src/read/kinds/question.rs`, `ledger.rs` |
| A tariff is asked about if a price depends on a cell that no line has | `src/price/questions.rs` |

A gap in a list now costs one question. The old lists were last in 550fb3df: `read/tags/status_words.rs`, `status_column.rs`, `road_status.rs`, `read/exchanges.rs`, `price/labels.rs`, `phrases.rs` and `blanks.rs`.

## Options that lost

These were weighed against the reproducers and the tests, and were not built, unless they say so.

- **Let `--column status=none` answer every layer.** It is in many commands of 0.5, for their cable. TIGER's streams would have stayed roads for just those users. So roads and sites have flags of their own.
- **Want an answer for every column.** BD TOPO has dozens. Whoever has seen the whole list and names one column has said that the others do not matter.
- **Only `HEADING=VALUE`.** It is the safe form to keep in a file, since next year's new value is left out and reported. But one ferry among eleven kinds of road took ten flags, so `!=` is there too.
- **Let an answer count though none of its values is there.** `--serve tila=valmiss` would leave out every site. Now the question comes back.
- **A column with one value sorts nothing.** A file of only planned cable has one. Such columns are asked about, and listed last.
- **Numbers are measurements.** Most national schemas code their kinds as integers. Only fractions, many different values, or one of a few English headings make a measurement. A small file with `wohnungen` is asked about needlessly.
- **A heading that ends in `id` holds ids.** `type_id` does not. Its values must all differ, and be longer than a code or count the rows.
- **Dates are measurements.** G-NAF's `DATE_RETIRED` and INSPIRE's `endLifespanVersion` say what they say by being filled in. So a date is counted as past or to come, and a column of dates with blanks has kinds.
- **Only a heading with `year` has years.** An outside test of 52 files found `PLANJAAR` and `Q3 2034`, with over 64 values, and free cable. So a column whose values all hold a year is asked about if one is to come.
- **Any `highway` shows OpenStreetMap.** A planner's own layer with `highway` and `vaihe` would pass unasked. It takes an id, or a second tag that only OpenStreetMap has. osmium writes no ids, but any real extract has such tags.
- **`type=way` shows OpenStreetMap.** This was built, and the property test of respelt files found within seconds that it freed planned cable under `stat`.
- **Ask about every tariff with a value that no line has.** A sheet with a row for each class in each kind of ground would be asked about on any map without rock. There every line has a row that names its own ground, so the unused row can have been meant for none of them. That is the rule.
- **Ask about each row that 0.5 warned of as hidden.** This was built. It asked about `primary,town` below a row for the bridges in town, which is just how such a sheet should be written. A row may lose a road to one above if, but for what both ask, it has only a class.
- **Keep 0.5's sign that a word is a value:** the same row without it. That passes `track,gravle` beside `track,*`, which is the commonest form of a sheet. Only OpenStreetMap's own surfaces are exempt now.
- **Part all roads whose ends have different node ids.** OSMnx draws some edges against their direction, and two tiles number the node on their border apart. An id counts only if it has one position in the whole file, and two ends or more.
- **Read no clock, so that the same files give the same instance.** That made the present year a constant. Only a file with dates depends on the day, and `--as-of` fixes it.

## What it changed

| | Before | After |
|---|---|---|
| 13 outside reproducers of misread or wrongly refused files | All show | None does |
| 18 imports of two invented countries of 50,000 premises | | No question, and the same bytes |
| 18 imports of three invented regions | Needless warnings of hidden tariffs | No question |
| Prince Edward Island from an `.osm.pbf`, processor seconds (medians of six, both without link-time optimisation) | 2.65 | 2.71 |
| 100,000 invented premises with duct, from GeoPackages (medians of three, the first a release build) | 3.8 | 3.3 |

The times are from three cores of a busy machine, where runs differ by 20%. The count of values replaced a pass that looked for words of a status, and an `.osm.pbf` needs neither.

A review had expected some 900 lines less. The source of `maps` grew by 570 lines, beside 360 of data: the guesses went, but questions, answers, dates and junctions came, and for roads and sites too.
80 or so older tests met a question or another message. Fixtures with a stray column now answer `all`, and the tests of single words in the lists became one test of kinds in any language.

## What is still not found

- A sheet of sites from a register that no file here names is taken row for row but for its `status`, as a planner's own list is. `import` names the columns that it did not read.
- A word of the planner's own among many origins under `source` marks no exchange. The answer says that there is none. A few words among blanks are refused, `Bing` too, unless the column is a published schema's: that was dropped once as needless, and `OLT` then lost its exchange with only a remark.
- [Five more gaps](bugs/five-columns-were-not-asked-about.md) were closed later.
