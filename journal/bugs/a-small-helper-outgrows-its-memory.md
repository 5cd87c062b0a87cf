# A small peer of many threads outgrows its memory on another peer's tasks

Class 4. Fixed.

**Seen.** By the outside test of the core. On the region of Utrecht, helpers of 8 or 16 threads peaked at 151 MiB of 64, and 189 of 128.

**Cause.** By the code, a helper weighs each task alone against all its memory, and then starts one on every thread (`pool/tasks/errands.rs`).

**Fix.** A helper asks for, and starts, only as many tasks as fit together. Each weighs as much as the planner's heaviest so far, and at least 48 MiB. Those that were told to stop count until they have.

**Test.** `a_helper_starts_no_more_tasks_than_fit_its_memory`, in the simulator's `tiles.rs`.

**Cost.** A helper with less than that for each thread leaves some idle.
