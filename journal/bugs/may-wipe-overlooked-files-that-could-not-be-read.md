# `may-wipe` let the last copy of a file go, if its peer could not read it just then

Class 2. Fixed. Found by the outside test of the fixes for copies.

**Seen.** The two holders of a file were restarted with too little `--memory` for it. `/v1/copies` said that it was nowhere, `may-wipe` said yes to each, and the file was gone. It also said yes while reads of the only copy gave EIO.

**Cause.** Both counted as no copy, and not as one in doubt. A boot takes it that every record has its file, so a small peer could not tell a file that it has from one that it never fetched.

**Fix.** A look also covers the files that are too large to read back. Those that it finds, and those that cannot be read, are in doubt: they count for the machines that go, and not for those that stay.

**Cost.** One more `stat` for each such job and inventory. The first inventory after a small peer's start may take it for a holder. A job whose only copy never becomes readable must be forgotten before `may-wipe` says yes.

**Test.** `a_file_that_its_peer_has_become_too_small_for_is_a_copy_for_what_goes` and the next, in `crates/sim/src/tests/copies.rs`.
