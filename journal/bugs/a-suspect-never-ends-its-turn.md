# Beside a job that must run alone, a lighter job could wait for ever

Class 4. Fixed.

**Seen.** `gridwise sim --seed 2000064588` and `--seed 2000071143` at 6c85a7a4, two of 80,000 fresh seeds. A peer had died of a long job, so that job ran alone. A job of lower priority at the same peer then searched no node in three simulated hours.
Its claims were renewed, so no other peer rescued it.

**Cause.** A job that runs alone takes turns with the others for the whole peer, and the next turn begins once all its workers have stopped. But the heavier job also kept a thread, and a job that is owed one goes first.
So each of its workers that was told to stop was replaced at once. The peer was never empty, and every worker lost its cursor after one node.

**Fix.** No job keeps a thread while a job that is held at that peer must run alone (`Turns::reserve`). All go by turns, and their weights set the lengths.

**Test.** `a_heavy_job_that_must_run_alone_lets_a_light_one_have_its_turns`, in `sim/src/tests/sick.rs`. The light job searched no node in a minute, and now has its share. Both seeds are in `seeds_that_once_broke_a_promise_keep_it`.

**Cost.** Beside such a job a light one can have more than its share: a fifth of four threads where a ninth is due.
