# An apostrophe was taken for an unknown language

Class 5. Fixed. Found by the outside test of the fixes to plans, before any release had it.

**Seen.** A layer of duct was refused for `St Mary’s` under `ward`, or `Telefónica` under `owner`.

**Cause.** Anything beyond ASCII was a sign of [an unknown language](a-status-in-an-unknown-language-is-built.md), and any column of a few words might be its status.

**Fix.** Only letters count, and `owner`, `operator`, `material` and `street` hold no status.

**Test.** `punctuation_or_an_owners_name_is_no_status` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
