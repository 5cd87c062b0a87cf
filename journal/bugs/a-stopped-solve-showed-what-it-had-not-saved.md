# A stopped `solve` showed a tree and a bound that it had not saved

Class 2. Fixed. Found by the outside test of the core.

**Seen.** Lauf stopped at its time limit with a cost of 2,778,106.53 and a bound of 2,571,077. `--resume` then showed 2,862,554.23 and 0. It took no fault, and a slow disk made it likelier.

**Cause.** A stop does not wait for a worker that is in a long step. `solve` saved, and then read its answer from the run, which had taken that worker's report meanwhile.

**Fix.** The answer is read once, before the last save.

**Test.** `a_stopped_run_shows_nothing_that_it_has_not_saved`.

**Cost.** What a worker reports during the last save is not shown.
