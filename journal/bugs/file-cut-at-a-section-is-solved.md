# A file that was cut short was solved without its groups

Class 1. Fixed.

**Seen.** An imported file that was cut just after its terminals was "optimal, verified" at 120, with cable through the sites. Whole, it costs 2,170.

**Cause.** The end of the bytes counted as `EOF`, and what comes before the groups is a problem by itself.

**Fix.** A file whose `Creator` is Gridwise must have its `EOF`. Other writers leave it out at times, so those files are still solved, and the answer has a note. Sections after `EOF`, which were dropped unsaid, get a note too.

**Test.** `a_file_of_our_own_needs_its_eof_and_any_other_is_doubted_without` in `steiner/src/format/tests.rs`.

**Cost.** None.
