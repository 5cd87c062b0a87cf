# One peer's passing trouble was given as a final refusal

Class 5. Fixed.

**Seen.** A peer whose disk was nearly full answered a request for a certificate with 409, so the client tried no other. A small peer that had met no larger one refused a file with 413. A peer whose clock was at 1970 exited with 2, and blamed its certificate.

**Cause.** Each took the kind of error of its commonest cause.

**Fix.** The first two are now 503. A file is too large for good only once the peer has met a second site, if there is one. A clock that is not set is named, and gives exit code 4, so a supervisor tries again.

**Test.** end to end, `machine`: `a_peer_that_cannot_write_a_certificate_sends_its_client_elsewhere`, `a_small_peer_that_has_not_met_the_fleet_does_not_refuse_a_file_for_good`. peer: `a_clock_that_is_not_set_is_no_wrong_setting`.

**Cost.** None.
