# Reading a file without misreading it

The lists of words that this page ends with are gone: [import now asks](asking-once.md). The ledger and the binding of columns remain.

## The problem

An outside test of 0.4 had 38 finds in `import`, and in 33 an ordinary file was misread with exit code 0. It was the third such crop. The readers guessed from open lists of headings
and words, and went on when a guess missed: a row became a title, a column was not there, and cable was built. Each earlier mend had added a guess, and so a way to miss.

## The design

| Rule | Where, in `crates/maps/src/read/` | What it replaced |
|---|---|---|
| Whatever a flag passes over is entered in one ledger. At the end each such feature was taken by another flag, or is named, or fails the import | `ledger.rs`, `gis/folders.rs` | Notes that each caller had to pass on, a KML decoder that dropped shapes, and a second list of the columns that matter |
| Columns are bound once for a file, and the binding is printed | `table/binding.rs` | A search at each cell, and renaming |
| Statuses are found once for a file. One that is not understood is refused | `tags/status.rs` | Built, unless a list said otherwise |
| A plain flag fills silence. To overrule one file while serving another, it must name its file | `given.rs`, `gis/system.rs` | A rule for each format |

The lists are still there. A gap in one now mostly costs a flag. A status in an unknown language, under an unknown heading, [may still be built](bugs/a-status-in-an-unknown-language-is-built.md): `import` says that no column was taken for one, and prints
the values of those that have few.

## Options that lost

These were weighed against the tests and the finds, and only the last was built.

- **Refuse every placemark that no flag takes.** A KML of cable with pins for its manholes is ordinary. Only what lies in or beside a folder named for the flag is refused.
- **A title is a row that is narrower than the table.** `Cost,EUR` and `From,2027-01-01` are as wide as a sheet of tariffs. The table's own reader of amounts decides.
- **Refuse any two columns that could serve one purpose.** `id` beside `town` is ordinary. Only places and prices must agree.
- **Heed any column that holds a word for unbuilt.** `upgrade=planned` and `situation=planned` cannot be told apart, so both are asked about, unless the cable has a status.
- **Let `status` beat other statuses.** That is right beside `maintenance_status`, and wrong for `status=active` beside `lifecycle=planned`.
- **Refuse a blank status.** Cable with no status is ordinary. Beside others that are marked as built, it is reported.
- **Take any heading that contains `stat` for a possible status.** `station=Building` lost its cable, and `estate=Future Park` was refused. Only whole words count.

## What it changed

With this change alone, 22 imports of real extracts, cities and regions were compared with 0.4's. 21 instances are the same to the byte. The other has one building fewer, which was tagged twice.

Since a road may end at any wall of a building that it runs through, 14 of 47 such imports have another graph than 0.4's. Both of each pair were solved to optimality.
Four optima are the same, and ten are lower, by at most 0.23%. With that rule switched off, 13 of the graphs are 0.4's again, and the last lacks only that one site.

Two properties in `crates/maps/tests/imports/unsaid.rs` guard the design, and both fail on 0.4's readers: to remove any record changes the instance or what is said, and a respelt
or resaved file gives the same plan, or its column is named.

## What no rule here finds

A file that is well formed and means something else, such as a null that a GIS wrote as 0.
