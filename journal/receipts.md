# Receipts: checking a fleet without collecting its proof

**The problem.** Under `--verify` the checker passed each node on the worker that closed it, and there its word ended. That the closed nodes
covered the tree, that ledgers were merged rightly, and that every peer searched what presolve had left, was the engine's word. The simulator's
planted flaws show what one wrong line there does: it loses a subtree, and the job still says `optimal`.

**Options.** Only the last was built.
- *Send every closed code to a second checker.* That is 20 billion codes, or a second ledger with its own gossip, rescue and bugs.
- *Have the concluding peer check presolve's proof again.* That puts megabytes in each plan, and a second check in the way of every easy job.
- *Sign each finished node, and have the checker sign the parent when it is shown both children.* Every merge then needs the checker and the graph.
  But a stopped job's ledgers merge without the file, and the trie knows no graphs.
- *Checksums that add up.* Each node has a pseudo-random share, and two true siblings' shares add up to their parent's. The checker issues the share of a node
  that it has refuted, mixed with the bound. The engine only adds. Whatever it does, the sum is the root's share only if the nodes cover the root
  (`crates/receipt` has the argument). No message, timer or role is new. **Chosen.**

Presolve gets the same treatment. A piece's receipt names graphs by fingerprints, and a part's root share is drawn from its fingerprint. So the chain runs from the
concluding checker's own reading of the file to the nodes, whoever carried the pieces. It also replaced the solver's own arithmetic for joining slices of presolve.

**Check at the end, or at every merge?** The last check alone is sound, but it would fail a job after thirty hours for one bad node in its first minute. So a ledger checks what comes in, and the
same paths again after merging. A bad node then stays open and is rescued like any other. A bug on one peer costs time. A bug on all of them may set the job aside, which is better than
searching for ever.

**What it costs.** Five bytes for each finished node in a ledger, since the bound is written only where it changes. With six peers on bip42u the largest ledger grew from 661 and 697 bytes to 887 and 954,
and on i640-215 from 190 to 324 and 360. The job took 14.9 to 15.6 s before and 14.9 to 16.2 s after. It was not measured on hundreds of peers, whose synthetic trees have no receipts.
Checks of 32 bits keep it that small, and guard only against accidents. [The docs](../docs/reference/certificate.md#what-verify-checks-and-what-it-trusts) list what is still trusted.

A search within `--gap` finishes nodes by stored bounds, which have no receipts. Its ledgers therefore refuse only a false receipt, and not a missing one. It is `optimal` only if the root's receipt is good all the same.

## Planted holes

In the simulator each bug is on every peer for as long as the other faults last. Without receipts each breaks a promise.

| Bug | Runs | Caught in | Wrong answers, or ledgers that lost a subtree |
|---|---|---|---|
| A walk counts what it gave away as finished | 1,000 | 712 | 0 |
| A cursor searches less than its task | 1,000 | 534 | 0 |
| A merge collapses a node with one finished child | 1,000 | 820 | 0 |
| Codes are merged without their solution | 1,000 | 208 | 0 |
| None | 1,000 | 0 | 0 |

Some of those runs end with the job set aside. At first the second bug still put a bound above the optimum into a ledger, in seed 237. A walk now holds its bounds against their receipts too,
though ledgers keep no receipts for bounds.

- Real peers with a bug on one of three, and a kill: each job ends in its proof. `solve` with the same bugs fails, and names the node or the plan.
- One byte changed in a plan, 100 times for each of 150 graphs: some wrong optima without the checker, and none with it.
- Merging by position, whatever the variables, did no harm to these jobs in 2,000 runs without receipts, so it is planted in a single ledger instead.
