# Beside another user's batch, a map gets only three quarters of its due of large machines

Class 5. Open. Found by the tests of [dividing by threads](../dividing-threads.md).

**Seen.** On real machines of 8, 1 and 1 threads, a presolve with tasks of 0.1 s ran at 0.78 of the pace that its half would give, and at 0.56 on cores that were overloaded. It was 0.25. The simulator has 0.75 to 0.92 on unequal machines, and 0.98 or more on equal ones.

**Cause.** Not established. The division is right, but a lender gives all of its threads in turns, and each turn waits a round trip for its first tasks.

**Fix.** None yet. A lender could keep the tasks at hand between turns, or lend some threads for good.

**Test.** `it_gets_all_of_its_half_where_a_few_large_machines_lend`, in the simulator's `unequal_machines`, is expected to fail.

**Cost.** None.
