# A wrong merge could show a false bound, or stop a job at its gap

Class 1. Fixed.

**Seen.** Only with a planted flaw: a merge that takes a child's bound for its parent's.

**Cause.** Receipts covered finished nodes. An open node's bound was a bare number from its worker on. Within a gap a stored bound even finished its node, with a blank receipt that ledgers had to let pass.

**Fix.** An open node keeps the checker's receipt for its bound. The bound that is shown is what all receipts add up to at the root, and the bare numbers only steer. A stored bound finishes a node with that receipt, so the exception for blank ones is gone. They follow the trie's old bytes, and `TrieBytes` cuts them off for version 9.

**Test.** `a_merge_that_takes_a_childs_bound_for_its_parents_shows_none_of_that` and its two neighbours in `search/tests/receipts.rs`.

**Cost.** About five bytes for each open node whose bound is above its parent's, and one for any other. While a peer of 0.2 is alive, and after older disks are read, the shown bound rises later. What an earlier build finished only within a gap is searched again. Receipts still have 32 bits, since 0.2 reads them: a bug must also hit one chance in four billion.

**Tried.** The simulator cannot play that flaw: it also holds each ledger's bare bounds against the optimum, and the flaw spoils those by design.
