# Proving dynamic programs, separators and restarts

**The problem.** The checker had no rule for them, so `--verify` switched them off. `pace/track2-070` took 0.24 s plainly, and was unproved after 150 s.

**Options.**
- *Write the tables into the certificate.* A lower bound needs every entry, so checking them is as much work as making them, and they take up to gigabytes. Not built.
- *Turn a program's result into a search with duals.* These are the graphs on which that search fails. Not built.
- *The checker runs a program of its own, and the witness holds only the choices:* an order of elimination, or the depths that prune. **Chosen.** The price is 1,170 more lines
  in the checker, and that a program which wins is run twice.

**One kind of argument.** An [argument](../crates/proof/spec/arguments.md) bounds a whole graph, and may hold a presolve of its own. That makes a restart's proof one move, and a region's case one argument. The program
over a tree decomposition and the joining of regions are one rule, since an edge is a region too.

A program's time cannot be told from the size of its witness. So an argument states its work, the checker stops there, and [the record must be long enough](small-certificates.md) for it.
When nothing is kept, an inner solver's steps are checked as they are taken, and its argument is only their [receipts](receipts.md).

## What it costs

`--verify` over `--no-verify`, in CPU seconds on one thread of a loaded machine, three times alternately, with every technique on in both. Every answer matched the reference.

| | Shifted geometric mean | Sum | Worst that takes over 0.3 s |
|---|---|---|---|
| `pace`, all 201 | 1.15, 1.18, 1.17 | 1.12, 1.18, 1.17 | track1-023, 1.8 to 2.5 |
| `tariffs`, the 28 of 30 that both prove in 25 s | 1.24, 1.25, 1.25 | 1.03, 1.05, 1.03 | blocks-260, 2.4 to 3.2 |

track2-070 takes 0.51 to 0.59 s against 0.40 to 0.50: 1.08, 1.28 and 1.29 times.

Programs that lose their race are never checked, which is why the suites cost far less than twice. Where one program is nearly all of the time, the ratio nears 2:
in a profile of track1-189 the checker's subsets took more than the solver's, and on track1-023 the two programs over all subsets were equal.

**A wrong guess.** Before profits and zero-half cuts had rules, track2-191 took 12 times as long under `--verify`, and entangled-360 15 times. That looked like the price of regions.
A plain solve without those techniques was nearly as slow, and the gap went when they got their rules.

## Under attack

`proof/tests/arguments.rs` works out the best that is true on tiny graphs, and claims a little more. We weakened the rules in 27 ways, and it caught 25. One of the others only makes a bound
weaker. The last lets sides be used beside a free edge; we know no graph on which that is wrong, and a test now pins the refusal.

The programs finish most small graphs at once, so a test that needs a search switches them off, or presolve with them, or waits until it has seen nodes.
