# A certificate stayed at `searching` for good if its collector could not start a thread

Class 4. Fixed.

**Seen.** Found by reading, and then shown with a library that denies the collector its threads. It kept the peer's one turn, so no other certificate was made there either.

**Cause.** A lone run queues a task for which it gets no thread, and tries again when another task ends. With no task running, none ever did.

**Fix.** Such a run fails (`local/run.rs`). The collector takes that as it takes [a lack of memory](certificate-outgrows-memory.md): it leaves the gaps to the fleet, or answers 503.

**Test.** `a_collector_with_no_thread_sends_its_client_elsewhere`, in `crates/cli/tests/end_to_end/machine.rs`.

**Cost.** None.
