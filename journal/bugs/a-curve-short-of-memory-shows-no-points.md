# A curve that runs out of memory may show no points

Class 4. Open.

**Seen.** By the outside test of the fixes to growth. Under `ulimit -d`, a local `curve` ends with exit code 2, and without the points that it has already solved.

**Cause.** If the refusal meets a solver, the curve stops as at a signal. If it meets the thread that makes and reads a variant, or a new thread's stack, the round fails. Those threads borrow the curve, so it cannot be shown while one is held.

**Fix.** None yet. A round would have to own what its threads read.

**Test.** The end of `a_curve_that_outgrows_its_memory_is_not_aborted`, an expected failure.
