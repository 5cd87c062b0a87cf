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

**What was left** was serial, and we put it at 30% of the work: parsing the instance, SQLite's inserts, the walk of the tree, and in an import the joining of roads and the reading of sheets.
A GeoPackage's rows are read into fields, written as JSON and parsed again. Rows with typed columns would spare most of the rest, but a plan that a GIS has edited has no fixed columns.

## The serial part

The aim was 32 cores, and we had four. So the measure was the processor time that no other thread can share, from `perf`'s samples by thread.
It was about half of an import and of a variant, and not 30%. "Before" is a build without link-time optimisation, and "after" has `maps` as one unit of code.
That alone is worth about a third, so the middle column is the fair one to hold against the first.

| Serial seconds | Before | After the first seven changes | After all, inlined | All work, inlined |
|---|---|---|---|---|
| `import`, a million premises | 35 | 12.5 | 9.0 | 51 |
| A tariff's `what-if`, 354,000 premises | 17 | 4.9 | about 4 | 25 |
| `plan --gpkg` | 9.7 | 5.3 | 4.5 | 18 |
| `compare` of two GeoPackages | about 10 | | about 3.5 | 33 |

"About" is a sum of the stages on the longest path. These are single runs on a busy machine, and **none was on 32 cores.** Every file was the same, byte for byte.

| Change | Serial seconds, by itself |
|---|---|
| A drop's length, rate and passed sites are found before it gets its numbers (`model/straights.rs`) | Import 4.7 to 1.2 |
| Lengths, corners and crossings of lines on all threads, and a large index as 16 trees | Import 10.3 to 2.6 |
| Features are parsed, sorted and priced on all threads, and so are the rows of sites | Import 10.0 to 2.7 |
| The file is written, digested and read in blocks of lines | Import 2.0 to 0.5, an atlas 0.9 to 0.2 |
| The sites that are cut off were found four times, in sets, and islands on one thread | `what-if` 5.6 to 0.4 |
| SQLite's rows pass through one flat buffer, with several to an insert | Reading about 7 to 1.5, writing 1.9 to 1.4 |
| An earlier plan is traced on all threads | A start 11.1 to 0.5 |
| The tree is walked in arrays | 1.0 to 0.3. A quicker hash had gained nothing: it was all misses of the cache |
| A GeoJSON plan is parsed once, and not for cables and again for sites | Not timed alone |
| Huge pages for large blocks | Tried only for the whole heap: 0.7 to 1 s less in the kernel, on all threads |

Three things keep the results the same on any number of threads.

- **Memory** is still asked for before it is taken. An item gets an advance of 256 KiB, and one that needs more is done again in its turn (`Budget::map_spending`).
- **The index's limit of work** is charged in order. A search that is made ahead gives up early, and counts only when its turn comes (`Glance`).
- **Sums of floats** keep their order. A thread adds up costs, which are exact, and only lists the metres.

**What did not pay.** A larger step for glibc's heaps changed nothing on four threads. After the first seven changes the total work was 10 to 30% *higher*, with more of it in `malloc` and `realloc`.
Rows now start with room and are copied once. The counter of the index's work was split by thread, and the tariffs' tally is mostly only read. Both were done for 32 threads, by reasoning and not by measurement.

**A curve** spent 15 s on Leipzig before its first solve, all of it in mending an empty start. Each site lies behind a toll that is dearer than any path, so the shortest-path heuristic
settled the whole graph before it joined the next. The toll that all terminals share is now taken off, and the first round begins after 2.8 s. Where plain terminals are mixed with leaves, they share none, and it is as slow as it was.

**Python** made several objects for each edge, and checked each weight against abstract types. Now an edge is one integer key, and its name is looked up only if the tree has it.
A million edges took 12.7 s with whole weights and 11.4 with floats, and beside that run 1.9 and 3.2. Under heavy load both took 3.2. On 6,000 random graphs of all four kinds, the files, trees and errors were the same.

**What is left.**

- Parsing is 1.2 s of every command, and half of that builds the solver's model, which none of them needs. A variant with a start parses twice.
- `check` takes 4.6 s, nearly all on one thread in the checker, which finds the forgone prizes twice.
- Over HTTP, on four cores and before the start was mended faster, a GeoPackage took 17 s, a variant 28, a comparison 46 and the import 27. The command took 8, 16, 14 and 20.
  A child unpacks the file and mends the job's start for each request. A comparison draws both plans as GeoJSON, one after the other, and reads them again.
- The bill alone still draws every row.

## On 32 cores

One run each of a release build of a2b56a41, on a machine that was nearly idle. The map has 354,000 premises.

| | Seconds | Processor seconds | Over HTTP | Target |
|---|---|---|---|---|
| `import` of a million premises | 16.6, and 15.0 from Python | 95 | Not timed | 15 |
| A plan as GeoPackage, GeoJSON and CSV | 5.9, 4.3, 3.9 | 27, 24, 22 | 9.1 for the first | 5 |
| A tariff's `what-if`, and with a start | 6.2, 10.1 | 33, 68 | 14.7 for the second | 5 |
| `compare` | 6.8 | 56 | 24.1 | 5 |
| Python hands over a million edges, whole and floats | 2.4, 2.7 | | | 2 |

Most miss by a tenth to a third. The work is up to twice that on four cores.

## The allocator, SQLite and the model

Twice the work suggested locks: one thread frees what 31 others made, and glibc locks their heaps for it. Again we had four cores, on a busy machine, and **nothing below was run on 32.**

| Processor seconds on four threads | `plan --gpkg` | `what-if` |
|---|---|---|
| glibc | 24.6 | 29.3 |
| With huge pages for all its heaps, large steps and no trimming | 22.5 | 27.0 |
| mimalloc, preloaded | 20.3 | 21.7 |

mimalloc [doubles an idle peer's memory](membership.md), so only the commands for maps switch to it, and a peer's child that has 12 GiB. Blocks of 2 MiB or more stay with glibc, which can grow them without a copy.
It had not been doing so: our advice for huge pages covered only part of a block, which split its mapping. That was over a second of an import's serial time.

| Serial seconds, from `perf` | Before | After | Of which the model, which has gone since |
|---|---|---|---|
| `import`, a million premises | 11.8 | 8.2 | |
| `plan --gpkg` | 3.7 | 2.6 | 0.7 |
| A tariff's `what-if` | 4.0 | 2.8 | 0.5 |
| `compare`, on its main thread | 1.2 | 0.5 | |

"Before" is a build with assertions, so it flatters the gain. Every file was the same, byte for byte.

| Change | By itself |
|---|---|
| A table's rows go into small databases on all threads, and SQLite copies those without decoding them | 1.3 serial seconds to 0.1 |
| A file that is only drawn or changed gets no model (`Instance::read`) | The last column |
| Each piece of road has its own cuts | 0.57 to 0.16 of an import |
| A plan's two layers are read side by side, and so are a comparison's covers, twins and bills. Batches are four times as long | Not timed alone |
| A child mends a job's start only if that is the tree to show, and a large peer draws a comparison's two plans at once | Not timed |
| Python reads a plain graph in one comprehension, and writes all edges by one format | 3.2 s to 2.5 with whole weights, and 3.6 to 3.4 with floats, under load. `repr` is a third of the second |

The peer of 256 MiB refused its 150,000 towns once more. It had had 7 MiB to spare, and the peer and its child had each grown by a few. The towns' B-tree is now rebuilt full, which saves over 10.
