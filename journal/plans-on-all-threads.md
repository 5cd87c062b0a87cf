# Imports and plans on all threads

**Problem.** Utrecht's 140,000 premises were proved in 15 s. Importing them took 24 s, writing the plan 26, and comparing two plans 52, all on one thread.

**How we knew.** A profile put a third of a plan's time in finding a row's fields. Those are one string, to save memory, with a NUL after each name and value. So each look-up scanned the row,
trimmed every name, parsed the value as JSON, and for a number built an error before it gave up on a string. A quarter of an import priced the same few kinds of drop, millions of times, against every row of tariffs.

**Decision.**

- Each field begins with its two lengths, so a look-up hops. Names that differ in their first letters are told apart at once.
- A drop's rate is remembered for each kind of barrier.
- Rows, sites' drops and the comparison of cables are made on all threads, in small batches that are read in order (`maps/src/parallel.rs`). So sums of floats, and the files' bytes, are the same on any number of threads,
  and a peer's budget of memory is still asked in time. A peer's child gets one thread for each 512 MiB of its room.

These are single runs on a busy machine, without link-time optimisation. The files were the same, byte for byte. The processor seconds show what the first two changes gain by themselves.

| `utrecht-drops` | Before, s | Processor seconds | On four threads, s |
|---|---|---|---|
| `import` | 24.2 | 12.3 | 6.3 |
| `plan --gpkg` | 26.2 | 14.4 | 7.8 |
| `compare` | 52.2 | 19.6 | 8.7 |

With eight threads and few free cores, `utrechtreg-drops` took 15, 19 and 21 s, and a tariff's `what-if` 25. The aim for the last three is 5 s.

**A wrong guess.** A peer of 256 MiB then refused a plan of 150,000 towns, and we blamed the rows' spare capacity. Rows are now copied to their exact size, and it still refused. It did so without any of this work too:
the child kept the heap that the map had left, while the peer gathered a reply of 57 MB. It now gives that back first.

**What is left** is serial, and about 30% of the work: parsing the instance, SQLite's inserts, the walk of the tree, and in an import the joining of roads and the reading of sheets.
A GeoPackage's rows are read into fields, written as JSON and parsed again. Rows with typed columns would spare most of the rest, but a plan that a GIS has edited has no fixed columns.
