# On millions of edges `solve` can end more than a second after a signal

Class 5. Cannot be fixed.

**Seen.** On a grid of two million edges and 300,000 terminals, on two busy cores, up to 2.3 s. With 5,000 terminals it took 0.5 s.

**Cause.** The answer has a line for each edge of its tree, which must be verified and printed. Then the kernel frees the memory, at 0.3 s a gibibyte, before it reports the end.
A pass over the graph that [looks for no stop](../stopping.md) also keeps a core until it is over, though nobody waits for it.

**Fix.** None. No program prints a tree of any size, or gives back any amount of memory, in a fixed time. [A time limit](a-huge-file-ends-late.md) is known beforehand, and the run stops ahead of it. A signal is not.
The tree is now built once for its listing, and not twice.

**Test.** `what_follows_a_stop_does_not_grow_with_the_file`, in `steiner/tests/stops.rs`. It is expected to fail.

**Cost.** None. A second signal does not cut the answer off.
