# A country's files

## The problem

Once a country is solved area by area, its files take longer than its proof. The aim for ten million premises on 32 cores is an import in 60 s and 8 GB, and a GeoPackage with its bill in 60 s and 4 GB.
0.5 took 53 and 85 processor seconds a million, and 2.3 and 3.1 GB, by a study on a crowded machine. It refused the 5 GB file of ten million.

With 32 cores, processor time hardly matters: 40 s a million is 12 s for the country. What counts is the work on one thread, which may be 4 s a million at most. So the profiles here are timelines, made from `perf script`: for each half second, how many
threads were busy, and in what. The map is an invented country of a million premises and 462 exchanges. Its answer is a forest of shortest paths, with 3.3 million edges.

## Ten million premises

An invented country, on 32 idle cores, with no link-time optimisation. The answer is a first plan with no rule. Every run is listed, and some were under `perf`.
The limit is the processor time over 32, which no overlap of today's work could beat. The disk is no limit: it took 2 GB a second, and the GeoPackage has 5.8.

| | Aim | First run | Now, seconds | GB | Limit, seconds |
|---|---|---|---|---|---|
| `import` | 60 s, 8 GB | 98 s, 15.5 GB | 61 and 72 | 14.8 to 15.2 | 26 |
| With `--max-route 20000 --too-far serve` | The same | 86 s, 15.6 GB | 60 | 16.0 | 27 |
| `plan --gpkg --bill` | 60 s, 4 GB | 47 s, 6.4 GB | 43, 44 and 46 | 5.1 to 5.4 | 26 |
| `what-if --tariff`, with no solve and no start | 30 s | 67 s, 20.5 GB | 52 | 20.0 | 25 |
| `check`, with no certificate | | 15 s, 6.1 GB | 14 | 6.2 | 2 |

The slowest import of each series was its first, with two to three times as much time in the kernel. The file has 382 MB: 178 of graph, which is all that a solver needs, 119 of places and 82 of legend. With the rule it has 491.

| Where the time goes now | Seconds | Threads busy | Why no more |
|---|---|---|---|
| Import: reading the sites | 10 | 8 | One thread finds the sheet's records |
| Reading the roads | 8 | 7 | One thread takes them in order, and drops those that are drawn twice |
| Joining them | 10 | 7 | One thread numbers the nodes, cuts the lines and follows the chains |
| Finding the drops | 22 | 25 | It is most of the work. Threads wait at the end of each batch |
| Numbering the edges | 7 | 7 | One thread touches the fresh memory |
| The legend, and writing | 4 | 12 | |
| Plan: reading the answer | 4 | 1 | It is 693 MB of JSON |
| Dividing and drawing | 12 | 31 | It is at the limit, and has no tail. Memory peaks here, with 32 districts in hand, and is about 3 GB after it |
| The bill, the seal and the report | 15 | 17 | Each slab is a barrier, and one thread adds the sites to the bill |
| The GeoPackage | 13 | 12 | One thread writes the pages, and then syncs them |

## The instance in pieces

[The reference](../docs/reference/pieces.md) has the layout. A million premises took 467 MB of text, and take 38 MB.

**The numbers stay.** The first design numbered the vertices along a Hilbert curve, so that a piece would be one range of them. But a recipe, a stretch and a variant all rest on the order in which an import makes its edges,
and the same map would then have had two numberings. Instead each piece lists its edges and vertices by their numbers in the whole, as runs. So a file in pieces is the very instance that its text is, and a test holds every number and every row of the two against each other.
The price is that the solver gains no locality from the curve, and that a variant which deletes an edge changes nearly every block.

**It is still one string of bytes.** Whatever takes a file tells the two forms by their first bytes, so the fleet, saved runs and Python needed no change. The graph's blocks come first, and the instance's hash is the manifest's. So the front of the file can be solved and checked by itself.
The whole file is still read into memory, packed, which is 38 bytes a premise.

**Columns.** `packing` predicts an edge from the places of its ends, and a solver is to read no places. So the graph has columns of its own: LEB128, with first, second and later bytes in three streams of zstd. They are simple enough for the checker to have its own reader.
The legend stays JSON, in `packing`'s form. It has twenty kinds of entry, and parsing them is a thirtieth of a plan's work.

**A tiny file could ask for gigabytes.** The first readers made room for the edges that the manifest claimed. A test with an independent encoder made 258 bytes take 9 GB. A block may now have 4,096 edges a byte, and must be there.

### Reading was the lesser part

With the text gone, the solver had a million's graph after 0.3 s, but began only after 2.1. The rest was the model: two spanning forests by Kruskal, which takes the edges by cost and so misses the cache at each, a search for the map's radius, and two lists of neighbours.
For large graphs the forests are now Borůvka's, on all threads and in the order of memory (`steiner/format/large.rs`). It is the same forest, since ties go by the edges' numbers. The radius only matters above some height, and the forest's diameter nearly always shows that it is lower.
These were built together: a million begin after 0.9 s on four cores, and ten million after 7 s on 32. What is left is mostly on one thread: peeling the forests, and finding the vertices that can serve every terminal.

Memory hardly fell below 0.8 GB a million. The file's graph and the model's each list every edge three times. Areas never ask for the model's neighbours, but making those lazy would put a test into the solver's hottest call.

## A plan by districts

A *district* is the trees whose exchanges lie in one piece, with all that free edges join to them, since a plan moves its routes onto those. One pass finds the answer's edges and joins the districts, with no graph in memory.
A second goes along the curve, parses each piece once, and hands each stretch to the districts that it touches. Whoever brings a district its last share makes a small instance of it, which the unchanged code draws.

| Choice | Why not the other |
|---|---|
| Pieces are pushed to districts | A district that fetched its pieces would parse each of them about five times |
| A district is numbered afresh | With the file's numbers, each look at a place is a binary search |
| Rows are packed in memory, and written afterwards | A GeoPackage's columns and their types are known only at the end, and GeoJSON begins with a seal of all its rows. Writing as they come would also make their order depend on the pieces |
| They are keyed by their first edge | They then come out in the order of the whole, and the rows are those of the text's plan |

The cost is four passes that unpack the rows again: 57 processor seconds a million, against 51 for the whole. Memory fell from 2.5 GB to 0.94 on four threads.
A fifth of that was the system's allocator, which lets each thread keep the largest arrays that it has had. A fixed threshold for mapping took 912 MB to 768, and the peak of ten million from 6.4 GB to 5.4.

A plan is still drawn whole if it has phases, rings, forced routes or no exchange. Free duct that joins all trees makes one district of them. So do fees in a city, since only the legend says which drops cost no more than their fee.

## The import

The first run of ten million took 86 to 98 s, though its 800 processor seconds are 25 s of 32 cores. For 32 to 36 s at most two threads were busy.

| Stage, in that run | Seconds | Threads busy | Mended by |
|---|---|---|---|
| Reading the sites | 14 | 9 | Checks that find nothing run on all threads, and only a fault is listed in order |
| Reading the roads | 10 | 6 | Nothing yet |
| Joining them | 15 | 4 | Equal positions are found by sorting, and ends that are near nothing are passed over |
| Finding the drops | 18 | 22 | Nothing yet |
| Numbering the edges | 19 | 3 | Batches of 16 sites or streets are priced on any thread, with numbers of their own that one thread then shifts |
| The legend | 4 | 3 | See below |
| The rule, and writing | 6 | 13 | |

The file is the same, byte for byte. Before that run, the shortest routes of `--max-route` had taken 3.2 s a million on one thread. Now each exchange searches by itself, in steps, and goes on only where it has shortened a route.
A wrong guess was to build the legend in place, to spare a copy. Rotating it took 4 s, and the peak was elsewhere.

## The second round

Ten million premises of a fresh seed, on 32 idle cores, with the builds in turn. That machine was faster than the one above. The imports are the same, byte for byte.

| | Before, seconds | GB | After, seconds | GB |
|---|---|---|---|---|
| `import`, six runs each | 49.8 to 52.6 | 14.9 to 15.2 | 41.7 to 46.5 | 12.6 to 12.8 |
| With the rule, one run | | | 48 | 12.6 |
| Over HTTP, with 0.9 GB of JSON, one run | Only as text, which no fleet takes | | 50 | |
| `what-if --tariff`, [with no import](repricing.md) | 57, one run | 19.4 | 3.6, 3.9 and 4.3 | 2.9 |
| `result --gpkg` of an ended job, [from its tree's bits](drawing-a-country.md#a-tree-with-no-json), one run | | | 36 | 9.1 |
| The same on eight cores, and with the rule | 220 on four, in a cluster | | 68, and 85 | 8.9, and 12.0 |
| 100,000 premises: `import`, and `plan --gpkg` | 0.80 to 0.97, and 0.65 to 0.69 | | 0.87 to 0.89, and 0.69 to 0.71 | |

`plan` by itself was meant to be timed too. But the solve that was to give it an answer left no tree, in 45 s beside another large process, so there is no figure.

**The plan** now unpacks its rows once, and not four times. Each district's bill, report and column types are made while it is in hand, and merged. That had been ruled out since sums of floats rest on their order.
But rows have whole centimetres, so a sum that is rounded at each step is exact. The seal is taken while the GeoPackage is written, since it stands in the last table.

**The import's changes** were built together. By the profile of a million premises, which went from 44 processor seconds and 1.67 GB to 39 with assertions on, and 1.38:

| Change | What it had cost |
|---|---|
| A sample of the sites shows that no exchange stands by a scrap of road. All were searched for that | One of three searches for each site |
| A foot's spot is worked out only if its road is still wanted, and the R-tree is searched by recursion | About a fifth of the processor time |
| A foot is kept in 48 bytes, not 88, and feet become nodes chunk by chunk | 0.2 GB at the cuts |
| The legend is built from its end, so no site is there twice | 0.3 GB at the peak |

Having the allocator give back memory at once took 1.67 GB only to 1.61, so little of it is garbage.

**`compare`** of two answers hashes each cable's course and each site, and unpacks only those that the other plan lacks. The table is that of the whole plans. It was not timed on a country.

## The third round

On a fleet the client's import and plan were 260 of 461 s, on eight cores. There processor time counts, which on 32 it hardly had. [The run at full size](runs/ten-million-on-one-machine.md#the-third-run) has the figures for ten million.

| A million premises with the rule, on three busy cores | Before, processor seconds | GB | After | GB |
|---|---|---|---|---|
| `import` | 37 | 1.49 | 28 to 43, with the machine's load | 1.35 |
| `plan --gpkg --bill` | 61 | 0.64 | 35 | 0.63 |
| `check` | 9.6 | 1.02 | 1.7 | 0.31 |

The instance, the GeoPackage and the bill are the same, byte for byte. The changes were built together, so their shares are from the profile:

| Change | What it had cost |
|---|---|
| Whether a road's heading might be a planner's note is remembered. Each cable had asked a list of patterns | 10% of a plan |
| A row has 64 bits that stand for its names, so most searches for one that is not there end at once | Searches were 15% of a plan |
| The text that a seal covers is spelt by hand, into one buffer | 13% of a plan |
| A leg of under a kilometre is measured by a series, to 0.05 µm. Where that might change a cent or a millimetre, the exact geodesic decides, so old instances and their variants still agree | 18% of an import, and 10% of a plan |
| A rate is held against the skew of its line only if it fails without | 5% of a plan |
| One thread takes a batch of roads or drops while the others make the next (`parallel::pipe`), and passes over all sites use all threads | About half of an import's 2.5 serial seconds. This came after the run at full size |

From Python, a `Study` of a million premises with no rule and a limit of 10 s took 26 s on those three cores, and its GeoPackage 13. Python itself held 0.9 GB, since it reads every edge. Ten million were not tried.

**A plan is checked piece by piece** (`proof/piecewise.rs`). Peeling its leaves gives each vertex the edge that it hangs by, so an edge of the file finds its like with no sorting and no table. It takes 26 bytes a vertex, and no graph.
A text, a file with rings or candidate exchanges, and a list with a cycle still go to the check of the whole. A test holds the two against each other on 2,400 altered answers.

**A client needs no model.** With a longest route a solution is a bitmap of edges. Otherwise it is a set of vertices, whose streets are spanned, and each group then takes its cheapest edge to them (`steiner/format/plans.rs`).
That repeats what the model's tolls bring about, so it is only a guess: the checker must find a plan at the answer's cost, and otherwise the file is read whole. The first version gave a site a drop to a street that no exchange fed, which the test against the model found.
It takes a few seconds, so nothing is read while a job runs any more. `submit --wait --gpkg` also spares the download.

**Memory at a plan's peak** was 3.5 GB on eight threads and 5.2 on 32, since each held a district. Now twelve hold one, and the others help them. `plan` of ten million then took 3.8 GB with 32 threads on three cores. What that costs in time on 32 cores was not measured.

**A wrong guess** was that a fifth of an import's memory was freed blocks, which mimalloc leaves with the thread that made them. Having every thread collect once a second took 12.7 GB only to 11.7. Doing so within two more stages made it 10.6, on three cores.

### Thirty million premises

| Buffer | With the rule | Its limit | Past it |
|---|---|---|---|
| Vertices, and edges | 103 and 161 million, as run | 150 and 300 million | The import refuses |
| The file on a fleet | 1.48 GB, as run | 2 GiB | `submit` refuses before it sends. It had sent up to 4 GiB first |
| A tree | 20 MB, as a bit for each edge | 32 MiB a message | Its patch is compressed |
| A choice's number in a code | 425 million | 2^31 | The limits above come first |
| Pieces | 1,870 | 65,533 | Likewise |
| The tree's text in a GeoPackage | About 0.4 GB | SQLite reads 1 GB | Likewise, by estimate |
| Cables in a workbook, and Shapefiles | 50 million | A million rows, and 2 GiB | Refused before the solve. That had come after it |
| A tree's cost | | A trench across the map may cost 190 million in cents | Refused on reading |

Memory comes before all of them: a solve with the rule needs over 60 GB.

## What stands in the way

- **An import's memory,** at 1.1 GB a million where the aim is 0.8. Five stages are above that. A site takes 230 bytes throughout, the edges 170, the streets 250, the points 100 and the input files 66. Narrower types everywhere would reach about 0.9, by our count. The rest needs sites that are packed as they are read.
- **Other variants** still import the map again, and with `--start` draw the old plan whole. So does `--solve`. A map of changes, a comparison of plans' files, Shapefiles, and a check with a certificate hold everything.
- **`--existing`** still takes five times the processor time of a plain import of Prince Edward Island: 11 s against 2.2, where 0.5 took 14 against 2.6. Attributes are now read by a scanner, and a plan's own columns are passed over unread.
  The profile is flat: the plan has three times the map's features, and drops are sought with the cable and without.
- **The slow links.** Half of the file crosses each, which is 190 MB with no rule and 245 with one, and tasks come on top. The aim is 200. A length follows nearly from its edge's cost, so its column of 109 MB could be a tenth of that. That was not built.

## Before pieces

### The plan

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

### The import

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

#### Existing cable

Prince Edward Island took 1.2 s, and 7.5 s with its own plan as `--existing`. The plan has three times as many features as the map has roads. 2.5 s went on serial passes that each parsed every cable's attributes again, and 1.3 s on links between cable and roads. Both now use all threads.
That was not enough. The ratio is still about five, since the features are still parsed a dozen times, and joining the lines is serial. Parsing each once is the next step.

### Where that left it

Three runs of each, in turn, on four cores of a busy machine. The new build has no link-time optimisation, and 0.5 has.

| | 0.5, seconds | GB | Now, seconds | GB |
|---|---|---|---|---|
| Import of a million premises | 10.9, 12.0, 13.5 | 2.38 | 10.5, 11.2, 11.2 | 1.91 |
| Their GeoPackage, now with its index, and their bill | 18.7, 21.4, 22.0 | 3.06 | 9.4, 10.1, 10.8 | 2.23 |
| Import of Prince Edward Island | 0.84, 1.11, 1.33 | 0.30 | 0.97, 0.98, 1.00 | 0.22 |
| The same with its plan as `--existing` | 6.1, 7.2, 7.3 | 0.63 | 4.1, 4.7, 4.9 | 0.55 |
| The GeoPackage of 6,000 premises | 0.19, 0.22, 0.23 | 0.11 | 0.17, 0.17, 0.18 | 0.10 |

Memory missed its aim by far, and no tuning could mend that: the text of ten million premises is 5 GB by itself, and the rows of their plan about 9.
