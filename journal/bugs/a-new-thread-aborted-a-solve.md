# A solve under a limit on memory aborted now and then as a thread began

Class 4. Fixed.

**Seen.** By the outside test of the fixes to growth, once in 44 runs under `ulimit -d`, with "failed to initiate panic".

**Cause.** A new thread first maps a small stack for signals, and not through the allocator. If its own stack has taken the last of the limit, it panics where nothing can catch that.

**Fix.** That panic holds the thread and stops the run, as a refused block does (`peer/src/refused.rs`). It is known by the standard library's words, which the test holds.

**Test.** `a_thread_with_room_for_its_stack_and_no_more_is_held`, which aborts with the same words without the fix.

**Cost.** None.
