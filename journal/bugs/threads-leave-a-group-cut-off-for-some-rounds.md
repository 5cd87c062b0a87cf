# An LP that had settled left a group cut off for some rounds

Class 5. Fixed.

**Seen.** `the_carried_flow_leaves_no_group_cut_off_on_any_number_of_threads` failed once on three threads, and then in 5 of 215 replays on busy cores. No bound or answer rests on these values.

**Cause.** The duals' share of the steps follows how far each side has moved. At the optimum the values stand still, and the duals move by noise, which grows with their share.
So the share tripled in each round, from 0.03 to as much as 37,000, until the duals had drifted far enough to upset the values. Then even the LP's own rows were off by up to 2.5.
One thread does the same on other seeds. Threads take the sinks in no fixed order, which only moved the round in which it happened.

**Fix.** The share grows beyond its value after a branch only while some row is off by more than 10^-4 (`lp/gradient.rs`).

**Test.** That test, unchanged. It then passed 1,000 replays of 1,000 on busy cores.

**Wrong guesses.** That a [spare group](../chains.md) had lost its cable: this graph has none. And to demand only that half of rounds 40 to 51 be clean still failed in 10 of 1,185 replays.
The threads' order is still free. Fixed shares would make a round wait for any thread that a heuristic holds.
