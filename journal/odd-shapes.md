# Shapes unlike the benchmarks

The solver was tuned on maps and on SteinLib. A full reading of it gave a list of suspects, which were then attacked
with generated files. Times are real CPU seconds of one thread, single runs on a heavily loaded machine. "Before" is bf72dd8.

**No wrong answer was found.** 5,800 graphs of up to 400 vertices (rings with chords, k-trees, honeycombs, chained
hypercubes, codes, covers; ties, zeros, and costs up to the limit) were each run for up to a second under six mixes of techniques, at least one
verified. 4,700 of them ran with overflow checks on. No bound contradicted another, and nothing panicked.
38 large files, of up to a million edges, were run for their time and memory, with and without `--verify`.

## What was mended

| Shape | Cause | Now | Before | After |
|---|---|---|---|---|
| A fan of 300,000 spokes around a terminal | The degree test read all of the hub's edges after each change beside it, and could not be stopped | Hubs share an allowance | 142 s | 2.5 s |
| `--verify` on a complete graph or on large hubs, with a limit of 6 s | The cheap tests never looked at the stop, and the checker added noise in time quadratic in a degree | They look, and noise takes one pass | killed at 25 s | ends by 7.4 s |
| A random graph of 100,000 edges, for 60 s | The search by dual ascent kept a graph for each ancestor, on each thread | It forgets the oldest, and rebuilds from the code | 1,732 MB | 328 MB |
| 20 terminals, each joined to 50,000 vertices | Each raise of a dual ascent scanned the whole frontier | A long turn goes over to a heap. The duals are the same | 38 s | 12 s |
| 30 terminals in a grid of 250,000 | The same | | 13.5 s | 11.2 s |
| bipe2u and two terminals 1,000 edges away | Their tolls in the star bound crept up from zero, while the penalty cooled | Remote tolls start at the cheapest edge | unproved at 8 s | 0.2 s |
| The same at 65,000 | Stars were chosen on an estimate above the cost of a known tree | The flow bound is chosen then | unproved at 8 s | 0.7 s |
| i640-111 and two terminals 2^24 edges away | Single precision cannot see the gap | Dual ascent, or the cut LP, takes such a part | unproved at 8 s | 0.5 s |

The flow bound still won at a distance of 2^19 edges (0.3 s against 0.6 s), so the line is drawn at a gap of one part in 2^21.

On one thread, all 319 files of `classic`, `fibre`, `pace` and `branching` kept their trees and node counts.

## What is still slow

- **Complete graphs.** The checker finds an edge by a scan of its smaller end: 800,000 edges take 1.3 s, against 0.2 s unverified.
- **Many terminals on a few hubs.** With 50,000 terminals on 20 hubs, each turn of a dual ascent reads a hub's edges: 45 s.
- **Remote terminals on a covering problem,** beyond single precision. bipe2u with two at 2^24 was unproved at 8 s. Taking each
  terminal's cheapest edge off all of its edges, in presolve, would cure every remote case. The checker has no rule for it.
- **Hard cores joined by two or three edges** are one part, so their searches multiply. Three 5-cubes in a chain can take over 5 s.
- On a cover of 50,000 terminals one round of the LP takes a minute. [It pauses](bugs/one-round-of-the-lp-takes-a-minute.md) for the other methods.
- The search by the cut LP, and the checker, still keep something of the graph's size for each ancestor.
