# A peer whose audit log was full went on making changes

Class 5. Fixed.

**Seen.** With `--audit /dev/full`, a cancellation succeeded. The peer logged an error for that line, and dropped all others unsaid.

**Cause.** A line that could not be written was treated like one that was slow to sync.

**Fix.** A change whose line is not in the file within 3 s is refused with 503, so the client asks another peer. A revocation goes on, as does a change whose line is only slow to sync.
The peer logs an error when the file begins to lose lines, and one that was cut short no longer spoils the next.

**Test.** `a_peer_whose_audit_log_is_full_changes_nothing_but_its_revocations` in `end_to_end/access.rs`.

**Cost.** If the logs of all peers are full, nothing can be submitted or forgotten until one has room.
