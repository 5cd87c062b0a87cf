# A small peer that is asked for a certificate searches far past its memory

Class 4. Open.

**Seen.** The fleet had lost the proof's fragments. Asking a peer of 128M for the certificate took it from 24 to 284 MiB.

**Cause.** The collector searches the gaps on its own threads (`proofs/collect.rs`). It takes no room, and a shortage does not stop it.

**Fix.** None yet, and none has been tried. Let a shortage stop the collection, and refuse with 503 so that the client asks a larger peer.

**Test.** `a_proof_that_is_made_again_stays_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
