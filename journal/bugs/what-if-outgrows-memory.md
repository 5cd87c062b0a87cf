# A what-if request took a peer to three times its memory

Class 4. Fixed.

**Seen.** A request of 60 MB took a peer of 256M to 880 MiB. In `what-if-of-a-tiny-file-outgrows-memory`, a legend that named vertex 5,000,000 did much the same.

**Cause.** The request was parsed on the API's thread, with room for one copy, though a short string takes twenty times its length. And a variant made a place for every vertex number up to the highest.

**Fix.** Room is taken for the parsed form, and it is parsed beside the imports. A variant no longer makes places for unused numbers.

**Test.** `a_what_if_request_stays_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** None.
