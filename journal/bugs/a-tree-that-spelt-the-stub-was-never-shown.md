# A tree whose bytes were those of a stub was never shown

Class 4. Fixed. Found by the outside test of the fleet.

**Seen.** A crafted file of 128 vertices. Every read got 503 for good, and no peer was ready.

**Cause.** A tree that is only on the disk leaves a stub of 16 fixed bytes in memory. Any bytes are some file's bitmap.

**Fix.** Each process draws its stub at random, and never sends or stores it.

**Cost.** None.

**Test.** `no_known_bytes_pass_for_a_stub` in `protocol`.
