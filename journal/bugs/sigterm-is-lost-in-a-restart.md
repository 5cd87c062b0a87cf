# A SIGTERM was lost while a peer started itself again

Class 5. Fixed.

**Seen.** SIGTERM came 0.1 s after a peer had heard of a new site. It started again, and ran on.

**Cause.** Once the restart had begun nothing listened for the signal, but its handler stayed.

**Fix.** The peer listens until the last moment, and does not restart if a signal has come. From then on one ends the process (`peer/signals.rs`).

**Test.** end to end, `machine`: `a_signal_is_not_lost_while_a_peer_starts_itself_again`.

**Cost.** None.
