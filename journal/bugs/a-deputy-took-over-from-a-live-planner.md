# A deputy took over from a planner that was verifying a tree

Class 5. Fixed.

**Seen.** On 30 peers with no death, a million premises had two planners from 28 s on, when the first tree was offered. On 900 cores two million premises had two false deputies, of 7 to 8 GB each.

**Cause.** A whole tree was verified twice at its finder: by the worker, and again on the protocol's thread, which sends the deputy its appointment. Each pass goes over the whole map, and 1.5 s of silence is a death.
Gateways stood still in the same way for every tree that they were sent.

**Fix.** The protocol's thread takes its own worker's word. A large job's trees from other peers are [verified on another thread](../large-jobs.md), and only where the file is parsed anyway. Its file is hashed and freed there too.

**What is left.** A large job that ends in a search still has its parts' solutions put together on that thread, at the peer that a client asks. Such a job has no deputy.

**Test.** sim: `no_large_tree_is_verified_on_a_protocols_thread_and_a_successor_goes_on_from_the_last`. The simulator gives that thread no cost, so it counts the calls.

**Cost.** A presolve that starts from another peer's tree waits until that has been verified.
