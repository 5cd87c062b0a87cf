# A certificate pays for its check in bytes

**Problem.** A certificate comes from someone whom we do not trust, and the checker's only limit was 1 GiB a record. A
certificate of 2 KB aborted it. Reading the checker for the same weakness found more, each of which is now a test in
`crates/proof/tests/bombs.rs`. The graph is a path of 20,000 vertices.

| The certificate has | Before | Now |
|---|---|---|
| 60 million one-byte steps, packed into 2 KB | Aborts under a limit of 3 GB | Refused |
| 1.5 million of them in 100 KB. Each decodes to about 100 bytes | Still running at 30 s | Refused |
| 10,000 surveys or 2,000 empty duals, each a pass over the graph | 25 s for the surveys | Refused |
| A Zstandard frame that states a window of 128 MiB | Accepted | Refused |
| A dual at each of 400 levels, so a copy of the graph for each | 156 MB | Under 17 MB: ancestors are kept as bits |
| 2,000 returns from below 10 refuted nodes, which were listed again at each | 155 MB | Under 9 MB: each is listed once |

Four loops were also quadratic in a record's size, and no longer are: a bypass's pairs, an exchange's ports, the columns of a
table with no rows, and the facts learned under a refuted node. Stated lengths of lists and records were harmless already.

**Options.**

- *A lower fixed limit* refuses an honest large record before it stops a small attack: 1 MB unpacked is a million passes.
- *A limit on the compression ratio* stops only the first row. It is also a guess about honest proofs. In 30 of them, from
  `classic`, `fibre`, `pace` and `branching`, no record packed better than 3.2 to 1, but a regular grid might.
- *A record must be long enough for what it holds, and the writer pads one that is not.* Chosen. The guess goes away, since a
  limit that is too tight costs a few bytes and never a proof. The padding is a frame that any Zstandard decoder skips, so the format is the same.

**A wrong guess.** Passes were first charged to each record alone. That refused 2 of the 30 proofs, made before there was padding, whose tiny
pieces have records of 35 bytes. Presolve's records now share their bytes, and all 30 pass.

**Cost.** `check` on one thread, before and after, median of 5: `bipe2u` 0.192 and 0.194 s, `G101` 0.445 and 0.449 s. A proof of `hc7p`, of 324 MB, took
4.3 and 4.7 s in one run on three threads.

**What remains.** A pass costs as much as its piece, so time can still reach the certificate's length, over 16, times the
graph's size. An honest proof's time has the same form.
