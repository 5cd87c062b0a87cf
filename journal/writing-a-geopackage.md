# Writing a GeoPackage

## The problem

0.5 built the database in memory and asked SQLite for it as one block. That panics at 2 GiB, which an ordinary plan reaches at about 4.4 million sites, and it holds the file twice.
It also had no spatial index, so QGIS read every cable for every move of the map. A country of ten million premises has about 30 million rows, and a minute for all of its plan.

## Options

| Option | Verdict |
|---|---|
| SQLite on a file, with rows copied from parts that other threads made, as 0.5 did in memory | Sound, but every row and every entry of the index passes through one thread. Not built |
| The index by SQLite's own `INSERT` | Each insertion descends the tree and may split nodes. Not built |
| **SQLite makes the schema, and we lay out the pages** | Chosen |

A table whose keys rise is simple in SQLite's format, which is documented and promised to stay: full leaves in order, and a few levels above them. `write/pages.rs` does that.
Leaves are made on all threads in ranges of 1,024 rows, so the bytes do not depend on the threads, and each page is written once. Only the first pages, which hold each table's root, are written again at the end.
So the writer needs to seek, and a pipe gets the file through a spool. The old writer is `maps/src/read/gis/write.rs` at 550fb3df.

The index is packed by sort-tile-recursive into the three plain tables in which SQLite keeps an R-tree, through the same code.

## What could go wrong

- The page that holds the byte at 1 GiB must stay empty. A test starts just short of it, in a sparse file.
- An inner page may not have one child, so children are shared evenly.
- The standard's triggers call `ST_IsEmpty`, which plain SQLite lacks, and two of them fire on any update. A script that set a cable's `status` in a plan of 0.5 would have failed. Ours fire only for the key or the shape, which means the same.

The tests hold each size against `PRAGMA integrity_check` and `rtreecheck`.
