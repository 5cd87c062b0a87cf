# An import of 1 MB took a peer far past its memory

Class 4. Fixed.

**Seen.** A sheet of tariffs with one very long heading and 1,000 rows took a peer of 256M past 1,500 MiB.

**Cause.** Each row has its own copy of the headings that it fills, and the budget was not told.

**Fix.** Each row pays for them before it is read. That is one more estimate, where a hard limit on a child process would close the family: see [the open bug about plans](plan-of-an-ordinary-file-outgrows-memory.md).

**Test.** `a_heading_is_paid_for_in_every_row`, in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.

**Tried.** [Counting what each row priced](tariff-rows-misread.md) at first refused every sheet of which no row fits, this one too. A sheet with one price for all is read again, since its plan is sure.
