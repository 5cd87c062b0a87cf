# Proofs: a few rules for many techniques

**The problem.** The solver has some twenty techniques and gains more. A rule for each would not fit in a checker that
can be read in an afternoon, and a witness from each would tie every speed-up to the proof.
[The format](../docs/certificate.md) has nine steps and one kind of dual, and its checker has 1,880 lines.

**Only lower bounds are proved.** The tree is checked against the file by itself, so no step has to say how to lift a solution.
A bound test needs no tree either: it caps what the piece can claim.

**One dual.** Dual ascent, the cut LP and the flow bound all become potentials, one layer for each terminal. Cuts as arc lists
would need a search for each to show that it is a cut, while any potentials are valid and take one pass.

**No eliminations are listed.** The checker makes all that a dual allows. That works only if knowing more never hurts it, and at
first it could. It chose the tolls itself, which on its smaller graph can be higher than the solver's, and a vertex on both halves of a
detour then counts the difference twice. The result would have been a rare false alarm. We found it by reasoning, and never saw it.
The solver now passes its own tolls.

**Ties.** Below the root every move is a deduction about one fixed optimum, so design rule 3 holds by construction. In presolve an
exchange may settle a tie only on edges that exist. Extended tests need [noise](breaking-ties.md), which has a step of its own.

**Who finds the witness.** Local tests do not explain themselves. A `Trail` hears what changes, and finds the walk, the cut or the
cases on the checker's copy of the graph. If it finds none for a simple test, the job fails. For an extended test the change is refused.

| Under `--verify`, CPU seconds | I001 | I003 | G207 |
|---|---|---|---|
| With no rule for the LP or extended tests | over 5 | over 5 | over 5 |
| With the LP (25ca3a8) | 4.4 | over 11 | 4.7 |
| With cases for extended tests too (f2cb7fa; the schedule changed as well) | 2.3 | 5.3 | 2.0 |
| Plain, then | 1.0 | 1.6 | 0.7 |

The search for cases refused 13% of the solver's verdicts on I001 when its searches were as narrow as the solver's, 9% at 24 vertices and 5% at
64. Over 16 fibre instances those took 47, 37 and 40 s, so it is 24. Iterative deepening made no difference to time that we could measure. Having the
solver's own search write the cases would save most of the overhead on `fibre`, at the price of that tie; it was not built.

## What it costs

One thread on a loaded machine, in CPU seconds, as geometric means shifted by 1 s, at 52dcea2. Two runs differ by about 10%.
Every answer matched the published optimum, and every certificate was checked.

| | Certified | Plain | Plain, less what has no rule | `--verify` | `--certificate` | `check` | Proofs in all |
|---|---|---|---|---|---|---|---|
| `classic` | 39 of 39 | 0.039 | 0.043 | 0.092 | 0.093 | 0.016 | 4.9 MB |
| `fibre` | 49 of 49 | 0.69 | 0.82 | 1.70 (2.5×; target 3) | 1.85 | 0.25 | 142 MB |
| `branching` | 31 of 31 | 1.49 | 1.41 | 1.76 (1.2×; target 1.5) | 1.83 | 0.42 | 903 MB |
| `pace`, 10 s | 199 of 200, as plain | 0.11 | 0.19 | 0.23 | 0.24 | 0.03 | 96 MB |

- With no rule are `profits`, `extension-bounds`, `subsets`, `all-subsets` and `treewidth`. That hurts most where there are few terminals:
  track1-113 takes 7 s for 0.05.
- Single instances miss the targets: up to 3.7× on `fibre`, and 2.1× on hc7p, whose nodes take only 30 µs. Checking hc7p takes as long as a plain solve.
- A node takes 0.9 KB on hc7p, and 26 KB on average over the rest of `branching`. The checker held at most 76 MB, or 202 MB on `pace`.

The flow bound's potentials are nearly all of that, and have 22 bits. With fewer, the solver's own bound is coarser too:

| Bits | 22 | 16 | 14 | 12 |
|---|---|---|---|---|
| i320-311: MB, seconds | 23, 2.4 | 15, 2.2 | 11, 2.6 | 12, 3.3 |
| i640-243 | 7.9, 2.7 | 5.6, 3.4 | 7.2, 6.4 | 18, 17.5 |

A third off is not worth a second setting, so it stays at 22.

## Under attack

**100,000 attacks** (`steiner/tests/proofs`): mutated and truncated proofs, dearer trees with targets to match, and proofs replayed on altered graphs with
the hash patched. About a third claim a valid tree that is not optimal, or that a feasible graph has none. None was accepted, and none caused a panic.

That alone shows little of any one rule, since a mutation seldom lands where it matters. So `proof/tests/rules.rs` draws 4 million steps blindly on tiny
graphs, and holds each that passes against brute force. We then weakened the checker in 25 ways, such as `<=` for `<`. That test caught 23. One of the other two now has
a test of its own. The last was a condition that soundness does not need, and it is gone.

**Bugs planted in the solver**, each off by a unit or two, on 48 instances:

| Bug in | Plain: wrong answers | Plain: failed its own checks | `--verify`: wrong answers | `--verify`: rejected |
|---|---|---|---|---|
| The bottleneck test | 1 | 15 | 0 | 29 |
| Short links | 7 | 10 | 0 | 23 |
| The flow bound | 0 | 0 | 0 | 11 |
| The LP's bound | 0 | 0 | 0 | 1 |
| Reduced costs in presolve | 0 | 0 | 0 | 7 |
| An extended test (three instances printed no result, and are left out) | 0 | 6 | 0 | 0 |

**The three without a result** were c09, e03 and e19. We planted a coarser bug in the same kind of test (an eighth too generous), and all 48 were
right under `--verify`. But nine plain solves, those three among them, ran until their time limit: the bug had cut a terminal off, and
presolve went on for ever with a piece that it could not finish. It now counts the terminals whenever it renumbers a piece, and fails the job at once.
That showed a second bug: a panic in the solver ended `solve` with no answer, where it should say `failed`.

**Refusals are counted**, and presolve logs the count. It cannot be a failure, since the correct solver has from none to 80% of its extended
reductions refused, depending on the file. But a bug shows as a jump on one file: from none to 392 of 683 on c09, and from under 1% to 20% on e19.
