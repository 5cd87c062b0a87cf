# A large machine that only helped served one planner for good

Class 5. Fixed.

**Seen.** In the simulator, on machines of 8, 8, 1, 1, 1 and 1 threads, a map had 0.34 of its due beside another user's batch in about one draw of four. In the others it had 0.74 to 0.85.

**Cause.** A machine with no presolve of its own drew one planner by a hash of the job, and gave it every thread for as long as it had tasks. Such draws even out over many small machines, and not over two large ones.

**Fix.** A machine of several threads lets the planners take turns by the division, as a lender does. Six draws give 0.68 to 0.75. So the bad case has gone, and the usual one is a little worse: [what is still missing](a-map-borrows-too-little-of-a-large-machine.md) is open.

**Test.** `a_shared_presolve_gets_about_half_of_the_threads_beside_a_batch`, unchanged. It asks for 0.7, which some draws still miss.
