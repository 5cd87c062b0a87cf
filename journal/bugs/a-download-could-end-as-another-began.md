# A download could end just as another reply began again

Class 2. Fixed. Found by the outside test of the fixes to clients, by reading. It was not reproduced.

**Seen.** Nothing. If a second peer's reply, with another tag, began between the first's last piece and its end, an export would have been saved short.

**Cause.** A reply's end was taken for the end of whatever had been gathered.

**Fix.** A reply ends the download only if the bytes are still its own, and no other begins after that.

**Test.** `replies_that_differ_are_never_spliced` in `crates/api/src/resuming.rs`.

**Cost.** None.
