# Beside another user's batch, a map gets only three quarters of its due of large machines

Class 5. Open. Found by the tests of [dividing by threads](../dividing-threads.md).

**Seen.** On real machines of 8, 1 and 1 threads, a presolve with tasks of 0.1 s ran at 0.78 of the pace that its half would give, and at 0.56 on cores that were overloaded. It was 0.25. The simulator has 0.75 to 0.92 on unequal machines, and 0.98 or more on equal ones.

**Cause.** Not established. A lender gives all of its threads in turns, and each turn waits a round trip for its first tasks. But that is only a small part of the loss.

**Fix.** None yet. To lend some threads for good was not tried.

**Tried.** A lender that asks for tasks ahead of its turn (`threads_to_lend`). The map's part of its due, in the simulator, by the threads of each site's machines:

| It asks | 8; 1; 1 | 1; 2; 8 | 8, 8; 1, 1; 1, 1 | 4; 4; 4 |
|---|---|---|---|---|
| **When its turn is over** | 0.83 | 0.88 | 0.75 | 1.01 |
| All the time | 0.84 | 0.95 | 0.77 | 0.96 |
| Once it owes threads | 0.85 | 0.88 | 0.76 | 1.00 |
| The same, from half way through its turn | 0.83 | 0.97 | 0.79 | 0.96 |
| All the time, for one thread | 0.86 | 0.90 | 0.75 | 0.95 |

None was kept: the worst shapes hardly gain, and equal machines lose.

**Test.** `it_gets_all_of_its_half_where_a_few_large_machines_lend`, in the simulator's `unequal_machines`, is expected to fail.

**Cost.** None.
