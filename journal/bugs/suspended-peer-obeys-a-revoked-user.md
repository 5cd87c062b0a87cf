# A peer whose machine had been suspended did not know that it had stood still, and obeyed a user who was revoked meanwhile

Class 3. Fixed.

**Seen.** An admin was revoked while one machine slept for 12 s. In its first 2 s awake he downloaded a file from it, and deleted the job from the whole fleet.

**Cause.** Pauses were measured with `Instant`, which on Linux stops during a suspension. The same clock fences off a keeper that an operator has given up on.

**Fix.** The protocol, its workers and the API's watch for pauses all read `CLOCK_BOOTTIME` (`peer/clock.rs`). The deletion also [needs a quorum](revoked-user-changes-a-job.md) now.

**Test.** No test can suspend its machine. It was shown with a preloaded library that sets the monotonic clock back. `a_peer_that_wakes_serves_nobody_until_it_has_asked_the_fleet` in `crates/cli/tests/end_to_end/access.rs` tests what follows a pause.

**Cost.** A job's time limit now runs on while a machine sleeps. A hypervisor that stops every clock of its guest still hides the pause, and the peer then serves final answers for up to 7 s.
