# Proofs: a few rules for many techniques

**The problem.** The solver has some thirty-five techniques and gains more. A rule for each would not fit in a checker that
can be read in a day, and a witness from each would tie every speed-up to the proof.
[The format](../docs/reference/certificate.md) began with nine steps and one kind of dual, in a checker of 1,880 lines. With every technique covered, that has about 5,500.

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

**Who finds the witness.** For a contraction or a tie, a `Trail` hears what changes, and finds the cut or the walk on the checker's copy of the graph.
At first it searched for the cases of extended tests too, so that no test had to explain itself. That was most of the cost on `fibre`, and it missed up to 80% of them.
Now those tests write their own cases (`reduce/extension/script.rs`).

**Rules of their own.** Covers and parents can be told as duals, but a dual takes a pass over the graph and their nodes take microseconds, so that took up to ten times as long.
Profits are a third way to price a walk, and reduced costs in extension are one more kind of case. [Zero-half cuts](zero-half.md#the-checkers-rule) are inequalities that a dual may price.
No technique is off when an answer is verified.

## What it costs

Verified time over plain time, on one thread with a limit of 60 s, at 0f69337. Each is a ratio of geometric means of CPU seconds, shifted by 1 s, and the ratio of
the totals is in brackets. The three runs were on three machines, each solving a file plainly and then verified, eight files at a time. Every optimum matched the table.

| | Files | Plain, s | Run 1 | Run 2 | Run 3 | Round 1 |
|---|---|---|---|---|---|---|
| `fibre` | 49 | 0.7 to 0.9 | 1.33 (1.33) | 1.35 (1.37) | 1.27 (1.29) | 2.5 |
| `pace` | 201 | 0.08 | 1.27 (1.31) | 1.27 (1.25) | 1.28 (1.28) | 2.1 |
| `branching` | 31 | 0.7 to 0.9 | 1.13 (1.30) | 1.18 (1.30) | 1.24 (1.38) | 1.2 |
| `tariffs` | 30 | 1.0 to 1.2 | 1.14 (1.12) | 1.14 (1.11) | 1.21 (1.14) | |
| `frontier` | 29 | 4.1 to 4.8 | 1.17 (1.04) | 1.20 (1.18) | 1.19 (1.16) | |
| `streets` | 5 | 4.9 to 5.9 | 1.11 (1.17) | 0.98 (0.97) | 1.11 (1.14) | |

The aim was 1.5, so verifying is the default. The [main job](runs/earlier-benchmarks.md#the-main-job) took 1.90, 1.57 and 1.57 s with it, and 1.64, 1.39 and 1.39 s without,
on nine peers that shared eight cores. One to three files of `frontier` were unproved either way.

Single files miss the aim: track2-175 takes 5 times as long (0.7 s), track2-161 4 times, and searches by covers or parents, such as hc7p, 1.5 to 2 times.

**On large maps** the cost is spread thinly: the surveys, finding each edge of each walk, and keeping a second graph. One part was needless. A bound on a piece also caps the pieces that were detached from it,
so a verified split copied even the largest block, in the solver and in the checker. The step `Continue` renames what is left instead. With that, a radix heap for surveys and fewer writes for each deleted edge, verifying
went from 1.40 to 1.32 times the plain CPU time on twelve files of `fibre`, and from 1.57 to 1.47 on six moderate maps of `country`. Each is one run, with the two modes side by side.
On the demanding maps the ratio is 1.55, and the checker's listing of components takes about 22% of the time. Compact arrays, renumbering for locality and a loop without branches each saved a tenth of that at most, and none was kept.

**Hubs** were quadratic in finding witnesses: each contraction beside a hub read all of its edges. A side now grows from whichever end has read fewer.

| Seconds | Plain | Verified, before | Now |
|---|---|---|---|
| 50,000 terminals, each joined to two hubs | 0.1 | 19.4 | 0.1 |
| A wheel of 200,000 | 1.5 | over 20 | 1.9 |

**Memory.** Presolve checks a search only if it wins its race, so its notes piled up: 700 MB on `fnl4461fst`, which takes 80 MB plainly. Long notes are now checked early, and
replaced by the checker's state. That leaves 220 MB. Keeping just the root's bound was built too (609b4c3), but that cannot serve for a root that is unfinished.

## Under attack

**100,000 attacks** (`steiner/tests/proofs`): mutated and truncated proofs, dearer trees with targets to match, and proofs replayed on altered graphs with
the hash patched. About a third claim a valid tree that is not optimal, or that a feasible graph has none. None was accepted, and none caused a panic.

That alone shows little of any one rule, since a mutation seldom lands where it matters. So `proof/tests/rules.rs` draws 4 million steps blindly on tiny
graphs, and holds each that passes against brute force. We then weakened the checker in 25 ways, such as `<=` for `<`. That test caught 23. One of the other two now has
a test of its own. The last was a condition that soundness does not need, and it is gone.

The later rules have attacks of the same kind, and had holes planted too:

| Rule | Attack | Holes caught |
|---|---|---|
| Inequalities | `search/inequalities/tests.rs` holds each that passes against every tree | 11 of 11 |
| Profits | `tests/subtrees.rs` tries to have a part of an optimal tree ruled out | 6 of 7. The limit of one walk that earns and reaches a terminal has a test of its own |
| Reduced costs in cases | The same | 4 of 5. The fifth only lets through cycles, which no tree has |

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

Coarser bugs, for the later rules, with some techniques off so that these are used:

| Bug in | Files | Plain: wrong answers | Plain: failed | Verified: wrong answers | Verified: noticed |
|---|---|---|---|---|---|
| Zero-half cuts | 12 | 6 | 0 | 0 | 7 rejected |
| Profits | 39 | 0 | 10 | 0 | 12 warned |
| Reduced costs in extension | 46 | 1 | 3 | 0 | 17 warned |

With every technique on, the last bug changed nothing on 78 files. Nor did switching that technique off change the size of any of 12 certificates: the race ends most pieces first.

**False rejections.** A reduction by distances whose cases fail is only left undone, with a warning. Any other rejection fails the job, says why, and keeps the best tree.
A differential fuzzer met neither a rejection nor a wrong answer in 350,000 runs on 44,000 new graphs.
