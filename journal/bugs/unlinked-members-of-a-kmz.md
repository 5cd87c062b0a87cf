# A KMZ's unlinked members were read

Class 1. Fixed. Found by the outside test of files.

**Seen.** An old draft in the archive was built cable.

**Cause.** Every member that ended in `.kml` was read.

**Fix.** Reading starts at the main member, and follows its links. Others are named in a warning. See [the design](../reading-files.md).

**Test.** `a_kmz_is_its_main_member_and_what_that_links_to` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** An archive of several unlinked KML files needs `FILE:MEMBER`.
