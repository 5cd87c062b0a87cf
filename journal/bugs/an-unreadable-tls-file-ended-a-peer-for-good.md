# A disk's error at `--tls-cert` or `--tls-key` gave the exit code that no supervisor restarts

Class 4. Fixed.

**Seen.** By the outside test of [the fix for other passing faults](a-passing-fault-ended-a-peer-for-good.md).

**Cause.** The PEM parser read the files, and hid the system's error.

**Fix.** They are read first, and then parsed (`peer/src/http/tls.rs`).

**Test.** `nor_is_a_companys_certificate_or_key_that_it_fails_to_read`, in the end-to-end `booting.rs`.

**Cost.** None.
