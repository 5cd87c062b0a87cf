# One shared address lets a file of sites pass for exchanges

Class 1. Open. Found by an outside test of the fixes.

**Seen.** A file is given for both `--sites` and `--exchanges`, and a second `--sites` has a site at one of its places. All of the first become exchanges, unasked.

**Cause.** It was not traced. It is what is left of [the guard that a second file hid](a-second-file-of-sites-hid-the-guard.md).

**Fix.** None has been built. The guard could judge each file before sites are merged.

**Test.** `nor_does_one_that_shares_an_address_with_it` in `maps` is expected to fail.

**Cost.** None.
