# A country's files

## The problem

Once a country is solved area by area, its files take longer than its proof. The aim for ten million premises on 32 cores is an import in 60 s and 8 GB, and a GeoPackage with its bill in 60 s and 4 GB.
0.5 took 53 and 85 processor seconds a million, and 2.3 and 3.1 GB, by a study on a crowded machine. It refused the 5 GB file of ten million.

With 32 cores, processor time hardly matters: 40 s a million is 12 s for the country. What counts is the work on one thread, which may be 4 s a million at most. So the profiles here are timelines, made from `perf script`: for each half second, how many
threads were busy, and in what. The map is an invented country of a million premises and 462 exchanges. Its answer is a forest of shortest paths, with 3.3 million edges.

## The plan

Single runs of `plan --gpkg --bill` on four cores of a busy machine. Every version wrote the same rows, and the last two the same bytes.

| Version | Seconds | Processor | On the main thread | GB |
|---|---|---|---|---|
| 0.5, with [the new writer](writing-a-geopackage.md) not yet in | 47, beside a build | 60 | 9.8 | 3.04 |
| The writer, a table of stretches, short amounts, fields read with no copy | 18.6 | 47 | 5.4 | 2.67 |
| Tree by tree | 15.1 | 41 | 1.8 | 2.23 |

The second row's changes were built together, so their gains come from the profile and not from runs of their own:

- **Finding an edge's stretch** was a binary search over 1.3 million entries of 64 bytes, made six times for each edge. It was about 4 s of the main thread, and 3.5 s of the others. A table by edge takes 21 MB.
- **`Amount` was a `BigDecimal`,** 40 bytes and a block of its own, and was turned into a float through its text. It is now a word and a count of places where that fits (`steiner/format/exact.rs`), which also makes a site 72 bytes smaller.
- **SQLite** took 6 s of wall time. The new writer takes 1.5 s, with the index.

**Tree by tree.** The walk that finds what lies beyond each cable went breadth first from all exchanges at once. So neighbours in its list were hundreds of kilometres apart, and each of the eight passes over it missed the cache at every step, most of them on one thread.
Making each pass parallel was the first idea. But they carry values from parent to child, and the misses would have stayed. Instead `plan/parts.rs` parts the laid edges by exchange, and the unchanged code draws each part on one thread, where it fits the cache.
Only the rows are kept, so the nodes, chains and ends of the whole country never exist at once. Trees that a forced route joins are one part. A plan in phases, or with one exchange or none, is still drawn whole.

## The import

| Version | Processor | On the main thread | Of that, first touches of memory | GB |
|---|---|---|---|---|
| 0.5 | 37 | 8.0, and 2 more on one other thread | 3.2 | 2.19 |
| Now | 37 | 5.3 | 1.6 | 1.75 |

The file is the same, byte for byte. No single step was more than a tenth, so these were built together too:

- A legend's entry was as large as a site, though most entries are a few words. Sites are boxed, and empty attributes take no block.
- The file goes straight to the disk. Only the graph's text is held, since the comments before it have its digest.
- Repeated ids and shared places are found by sorting hashes on all threads (`parallel::firsts`), and the streets are cut for a million sites at once.
- One thread finds a sheet's records, and all make their cells.

A wrong guess was that the search for drops mattered most. It is 40% of the processor time, but was parallel already.

### Existing cable

Prince Edward Island took 1.2 s, and 7.5 s with its own plan as `--existing`. The plan has three times as many features as the map has roads. 2.5 s went on serial passes that each parsed every cable's attributes again, and 1.3 s on links between cable and roads. Both now use all threads.
That was not enough. The ratio is still about five, since the features are still parsed a dozen times, and joining the lines is serial. Parsing each once is the next step.

## Where it stands

Three runs of each, in turn, on four cores of a busy machine. The new build has no link-time optimisation, and 0.5 has.

| | 0.5, seconds | GB | Now, seconds | GB |
|---|---|---|---|---|
| Import of a million premises | 10.9, 12.0, 13.5 | 2.38 | 10.5, 11.2, 11.2 | 1.91 |
| Their GeoPackage, now with its index, and their bill | 18.7, 21.4, 22.0 | 3.06 | 9.4, 10.1, 10.8 | 2.23 |
| Import of Prince Edward Island | 0.84, 1.11, 1.33 | 0.30 | 0.97, 0.98, 1.00 | 0.22 |
| The same with its plan as `--existing` | 6.1, 7.2, 7.3 | 0.63 | 4.1, 4.7, 4.9 | 0.55 |
| The GeoPackage of 6,000 premises | 0.19, 0.22, 0.23 | 0.11 | 0.17, 0.17, 0.18 | 0.10 |

On four cores the import's gain in time is within the noise, since what was taken off one thread is little beside the search for drops. **Ten million premises have not been run, and nothing has on 32 cores.**
By the serial shares above, each would take about a minute there, with 19 and 22 GB. Of the plan's serial time, most is now the reading of the instance and the check of the answer.

## Pieces

Memory misses its aim by far, and no tuning will mend that: the text of ten million premises is 5 GB by itself, and the rows of their plan about 9. The instance must be stored in pieces by place. This is the design, and none of it is built.

- **One path.** A container begins with a magic and a format number that 0.5 refuses. Its manifest names each block by its BLAKE3, and is the job's file on a fleet, so job ids and verdicts keep their form.
- **A piece is fixed at import,** as a range of a space-filling curve with about 50,000 premises. Vertices are numbered along that curve, so a piece is one range of them. An area moves with the incumbent, and names the pieces that it overlaps.
- **Each piece has two blocks.** The graph's has its edges, also those to other pieces, its roles and its prizes, in `packing`'s columns and with costs that are final. The legend's has its sites, stretches and bends, by edge numbers within the piece, and is sent last.
  The legend is 43% of today's text, and the coordinates 22%.
- **A plan** is then drawn as `parts.rs` does it now, but for a few exchanges at a time, from only their pieces. `pages.rs` already takes rows as they come. What stands in the way is that `Plan` holds its rows: the columns' types, the seal, the bill and the outliers
  each pass over all of them. Each is a sum or a union, so each part can bring its own, and the schema can be written last, as the file's head already is.
- **An import** can work by pieces from the search for drops onward, since no drop is longer than `--longest-drop`. Joining the roads and finding the islands need the whole, which is a third of today's memory.

Until then a file may be 16 GiB on one machine, where it is only ever in one buffer. A file of 4.5 GB was solved, drawn and checked with its certificate, and `solve` then held its text three times at the peak. A fleet's limit stays at 4 GiB.
Thirty million premises also pass the limits on vertices and edges, which were not raised.
