# A test of stopping within a round never stopped, and failed now and then

Class 5. Fixed.

**Seen.** `a_run_that_is_stopped_within_a_round_keeps_its_results` failed once in the test suite, and in 8 of 300 runs on crowded cores.

**Cause.** A stop waits for a first solution, and this presolve has none until its last round. So the first run went to its end, and the test showed nothing. It failed when a thread finished its copy of the last tile just after that end.

**Fix.** The first run is stopped without patience, and the test demands that it was stopped within the first round. The code was right.

**Test.** That one, in `local/tests/all/tiles.rs`. It passed 400 of 400 runs on those cores.

**Cost.** None.
