# A small peer that was asked for a certificate searched far past its memory

Class 4. Fixed.

**Seen.** The fleet had lost the proof's fragments. Asking a peer of 128M for the certificate took it from 24 to 284 MiB.

**Cause.** The collector searches the gaps on its own threads. It took no room, and a shortage did not stop it.

**Fix.** Its search is watched like the workers', and on a busy peer it stops an eighth of the limit before they would (`proofs/searcher.rs`). It begins again with half the threads.
With none left it leaves the gaps to the fleet. If the fleet cannot help, as when the plan is lost too, the peer answers 503. The plan and the gaps' file take room before they are read or made.

The siblings:

- A failure was told once, so a client that asked again began the same collection at the same peer, five times over. It is now told for 30 s, and the client goes on to the next peer.
- Each certificate that waited for its turn held a thread, a file and its parse. It now holds nothing.
- Each of the 64 finished ones kept its preamble in memory, which has the whole proof of presolve. That is now in its file.
- One turn served all users, and a collection went on for hours after its client had left. Each user now has a turn, and ten minutes without a question end a collection. The slow links are paced for all collections together.

**Test.** `a_proof_that_is_made_again_stays_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** A small peer refuses some certificates that it used to make by going over its memory.

**Tried.** On paper only: a child process, as [for plans](plan-of-an-ordinary-file-outgrows-memory.md). A passing shortage would kill it, and lose hours of downloads.
