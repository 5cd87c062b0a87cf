# A curve that runs out of memory may show no points

Class 4. Fixed.

**Seen.** By the outside test of the fixes to growth. Under `ulimit -d`, a local `curve` ends with exit code 2, and without the points that it has already solved.

**Cause.** If the refusal meets a solver, the curve stops as at a signal. If it meets the thread that makes and reads a variant, or a new thread's stack, the round fails. Those threads borrow the curve, so it cannot be shown while one is held.

**Fix.** After each solve, the points so far are made ready as CSV or JSON. If the memory then runs out anywhere, also while a target's plan is drawn, they are printed, with exit code 3 and a message that the files are missing or old. A thread that cannot start stops the curve as a signal does, and its round keeps what it has solved. A solve is announced only once its point is kept.

**Test.** `a_curve_that_outgrows_its_memory_is_not_aborted`.

**Cost.** None that shows.

**What is left.** A point is made by reading a solve's answer, which takes memory too. A solve that runs out there is lost, and the error says how many were. If it is the first, or the first cannot start its threads, there is no point, and the exit code is 2.

**Not chosen.** Rounds that own what their threads read. The held threads would keep their memory, and the rest might still be too little to draw a plan.
