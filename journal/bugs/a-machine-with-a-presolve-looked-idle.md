# A machine with a presolve on all its threads looked idle

Class 5. Fixed.

**Seen.** In the simulator, a quarter on 42 machines of eight threads put two jobs on one while others had none. A job's tasks were offered to other planners, and not to the idle machine beside them. Two jobs on one machine ran eleven threads.

**Cause.** Free threads were counted as threads less workers, and a presolve is one worker however large its pool. Tests of placing had tiny files or one thread for each peer.

**Fix.** The roster and the room for tasks count the pools. A peer that holds a presolve, or waits for its file, steals no other. [The figures](../a-machine-for-each-job.md).

**Test.** `a_quarter_that_comes_file_by_file_…` in `sim/src/tests/placing.rs`, and `tasks_take_no_threads_…` and `a_few_tasks_find_the_few_idle_machines` in `planners.rs`.

**Cost.** A job that is placed abroad waits for its file, where a busy machine at home would have stolen it.
