# A local solve is always saved, and continued only on request

**Problem.** A fleet keeps its ledgers on disk, but `solve` kept them in memory, so Ctrl-C or a crash cost the whole run. Whoever
needs to continue has rarely planned for it. Benchmarks and tests run one file many times, and must not be helped by an earlier run.

**Options.** These were weighed by what they do to a user, not built.

| | Chosen | Against |
|---|---|---|
| When to save | Always, from 2 s on, and at every stop | A `--checkpoint FILE` flag helps only those who foresaw the crash |
| When to continue | On `--resume`. A fresh run says that it could have | Continuing by default makes the second timing of a file meaningless |
| Where | The user's state directory, under hashes of the file and the settings | Beside the input, which may be read-only, shared, or Python's temporary file |
| How many | A folder for each run. One is deleted once another has searched more nodes | With one for each file, the natural act after a crash, running the same command again, destroys the save in 2 s |
| For how long | Until it is proved, or dropped with `gridwise saves --drop` | The first version deleted a run after 30 days, to keep an unasked-for directory small. That broke rule 11 |
| Which solver may read it | The same executable, by its hash | A version number rests on someone's remembering to raise it. A changed order of ties (rule 3) would then give a wrong `optimal`. The price is that an upgrade starts afresh |
| A presolve that was cut short | It goes on from its last draft | Searching the plan that it had would leave the search with all that the later reductions remove |

The state is one checksummed file, replaced by a rename. It holds the plan with its ledgers, and each ledger with its solution, so
rules 2 and 3 cannot be broken by a torn write. On restoring, each solution is priced again before its codes are merged.

The search that is saved is [a lone peer's](fleet-of-one.md), and the checkpoint is what that peer would store.

**Certificates.** Fragments are too large to rewrite, so they are appended to a file beside the certificate. The state holds a length, a hash
and what those bytes cover. The ledgers are always a little ahead of that, and the gaps are searched again at the end, as on a fleet. So a lost
file of fragments is no special case, only a larger gap. That search used to ignore Ctrl-C, which was harmless while a local run had no gaps.

**Cost.** Real runs of a release build on one thread, on a machine busy with other work.

| | `--no-save` | Saving |
|---|---|---|
| `b01`, median of 200 | 3.1 ms | 3.1 ms |
| `hc9p` with `--time-limit 0.3`, median of 10 | 0.34 s | 0.40 s |
| 12 s of `hc9p`: CPU time of the thread that watches and saves | 29 ms | 73 ms, for a state of 19 KB |
| `i640-211`, 4 runs | 6.8 to 7.4 s | 6.9 to 8.4 s, which is too noisy to tell |

**Kills.** On two threads, each process got `kill -9` within 3.2 s, more than half of them just after a Ctrl-C, and was continued. After 46 kills
`hc7p` was left to finish. Every optimum was right, `check` accepted each certificate, and the count of saved nodes never fell.

| | Kills | Undisturbed | Continued, in saved seconds |
|---|---|---|---|
| `hc7p --certificate` | 46 | 365,485 nodes, 19.8 s | 365,864 nodes, 27.1 s |
| `i320-315 --certificate` | 13 | 901, 2.6 s | 927, 3.3 s |
| `i320-313 --certificate` | 6 | 1,067, 2.6 s | 1,399, 4.3 s |
| `i640-211` | 9 | 2,282, 4.9 s | 1,731, 5.8 s |
| `cc5-3p --verify` | 1 | 1,251, 1.1 s | 1,277, 1.1 s |

A ledger counts no repeats, so those counts cannot show that nothing is searched twice. `crates/local/tests/all/checkpoint.rs` counts the real
expansions of a synthetic tree: from any checkpoint they are exactly the nodes that it had left.
