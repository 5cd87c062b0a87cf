# After a blackout, a small peer refused for good a file that the fleet takes

Class 5. Fixed. Found by the outside test of the core.

**Seen.** Three small peers were up, and two large ones not yet. The retry of an acknowledged submission got 413, after which no client tries again.

**Cause.** A machine that was only remembered from the disk counted as having no memory.

**Fix.** The reply is 503 while there is such a machine, for the ten minutes that a job would wait for it.

**Cost.** If that machine is gone for good, a file that really is too large gets 503 for so long.

**Test.** `no_file_is_refused_for_good_while_a_peer_of_unknown_size_may_return` in the end-to-end `memory.rs`.
