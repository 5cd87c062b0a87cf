# Fewer ideas

**Problem.** The code doubled on the way to 0.2. It was clean file by file, but it had eleven schedulers, six ways to decide that a peer is gone,
and three ways to compare sets of jobs. So 0.3 set out to add its features and still leave less to understand.

`scripts/count COMMIT` prints a column of this table. The counts are crude, and a constant that is written into an expression escapes them.

| | 0.2 (9f46713) | 0.3 (35d2ce3d) |
|---|---:|---:|
| Lines of Rust, in all | 97125 | 116293 |
| Of those, in files of tests | 14261 | 17420 |
| `steiner`, without those | 24637 | 31321 |
| `proof`, without those | 5593 | 7195 |
| `search`, without those | 4057 | 3573 |
| `local`, without those | 0 | 467 |
| `protocol`, without those | 15591 | 18055 |
| `peer`, without those | 7591 | 8777 |
| `maps`, without those | 5884 | 8099 |
| `cli`, without those | 3863 | 4377 |
| `api`, without those | 1121 | 1224 |
| `sim`, without those | 5881 | 6494 |
| `lab`, without those | 3464 | 3706 |
| `history`, without those | 2830 | 2809 |
| Timers of the protocol | 61 | 72 |
| Kinds of message | 26 | 29 |
| Constants of the protocol | 102 | 111 |
| Constants of the solver | 335 | 346 |
| Constants in all | 882 | 963 |

**By these counts the aim was missed.** `steiner` grew by full components, virtual edges, tiles and prizes, and they made only one reduction needless. `maps` grew by what planners asked for: what-if, workbooks, barriers, exchanges and tables of variants.

## What became one

| Was | Is |
|---|---|
| Six ways to decide that a peer is gone | [One detector](detector.md) |
| A reader of towns and a reader of sites | [One reader](reading-sheets.md) |
| Two kinds of import, between which the command and the peer each chose | One `Import`, which chooses |
| A site as it is read, and a site as an instance holds it | One `Site` |
| A driver for `solve`, with its own plans, challengers and checkpoints | [A fleet of one peer](fleet-of-one.md) |
| Five kinds of worker, inferred from flags | One enum of tasks |
| A guess for each method, and gates by a graph's shape | [One order of methods, and one share for what has not paid](scheduler.md) |
| A search for leaves in each piece, and another for the hub | [A role for each vertex](prizes.md), set as the file is read |
| Three ways to compare sets of jobs | One module, `base/job_set.rs`. Two pairs of messages stay, since 0.2 speaks both |

Restarts, exploring, sides and skimming are gone.

## What is still two

- The trials of virtual edges, the challenger and the LP's search of its support each keep a loop beside the scheduler's.
- `lp/carry.rs` and `lp/separate.rs` both find cuts by a flow. Merging them looked level on five files, which was too few to decide.
- One worker lists a whole map, and several list it by windows.
- The checker keeps the rules for sides, since 0.2's certificates use them.
