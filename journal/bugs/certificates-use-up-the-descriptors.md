# A thousand certificates left a peer with no file descriptor

Class 4. Fixed.

**Seen.** After about 1,005 requests the peer held 1,023 descriptors and as many threads, and could neither store nor serve.

**Cause.** Each finished certificate kept an open file and a thread for ten minutes, however many there were.

**Fix.** A peer keeps the 64 that were asked for last, and one thread looks after them all.

**Test.** `certificates_that_were_asked_for_hold_few_descriptors`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** One that has made way is collected again when it is next asked for.

**Tried.** At first each of the 64 kept its thread, with a stack of 64 MiB. Under `ulimit -v` of 8 GiB no worker could start after about 50, and the next certificate stayed at `searching`.
