# A `recover` that was not needed passed a half-filled disk for a full one

Class 5. Fixed. Found by the second test of the operator's tools.

**Seen.** A wiped peer was still copying, and answered "nothing to recover". Then one full peer went down, and the other was wiped. It recorded on its disk that it had caught up, though it lacked a job's file. With no quorum it still answered nothing.

**Cause.** [Every recovery that succeeded](a-recovered-fleet-was-never-ready.md) counted its peer as filled.

**Fix.** One that was not needed does so only if the peer then holds all that its neighbours had, and it is a gateway or a site is silent.

**Test.** `a_needless_recovery_does_not_pass_a_half_filled_disk_for_a_full_one` in the end-to-end `recovering.rs`.

**Cost.** If it comes before the peer has compared its jobs with its neighbours', it must be repeated to end a wait for a silent site.
