# Workers that asked for room together began again for ever

Class 4. Fixed.

**Seen.** Four jobs of 2 s each were given to a peer of 150M and four threads. Each fitted alone. None had ended after 50 s, and once a second the log blamed "requests or other jobs". It was never released.

**Cause.** [A large step asks for room first](flow-tables-outgrew-the-memory.md), and took it as a request does. So when one worker was refused, what the others had just been granted was reported as held by requests.
A shortage that requests cause does not halve the threads. All four began again together, and met at the same step.

**Fix.** Steps are counted apart from requests (`peer/memory.rs`).

**Test.** `workers_that_crowd_each_other_out_are_not_taken_for_requests`, in `crates/peer/src/memory.rs`.

**Cost.** None.
