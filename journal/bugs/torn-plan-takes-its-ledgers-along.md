# A small peer whose plan was torn wrote less progress over its ledgers

Class 2. Fixed.

**Seen.** `gridwise sim --seed 7300567` at 9057ba9e broke `ProgressKept`, one of 1,000 fresh seeds. No answer was wrong, but work that only this disk held would have been searched again.

**Cause.** The peer was too small for the job, and kept a spare copy of its progress. A power cut tore the plan and left the ledgers whole. At the boot it read them, found no plan,
and so did not count itself a keeper of a spare, and let them go. A second later it was wanted as one again, and fetched the plan and a neighbour's ledgers.
A peer reads its ledgers again before it writes over them, if it has let them go. But that rule looked only at ledgers whose plan was on the disk.

**Fix.** The rule goes by the plan that the ledgers name, be it there or not (`truth/checkpoints.rs`, `truth/disk.rs`). The check was right, and is unchanged.

**Test.** `a_small_peer_whose_plan_is_torn_writes_no_less_over_its_ledgers`, in `crates/sim/src/tests/memory.rs`.

**Cost.** One more read of the ledgers, on a disk whose plan is damaged.
