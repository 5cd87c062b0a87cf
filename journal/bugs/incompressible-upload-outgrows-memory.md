# An upload that does not compress took a peer past its memory

Class 4. Fixed.

**Seen.** 176 MiB of noise took a peer of 512M to 548 MiB.

**Cause.** The body, its packed form and a copy of that were held at once, with room taken for two.

**Fix.** The body goes before the copy is made.

**Test.** `an_upload_that_does_not_compress_stays_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** None.
