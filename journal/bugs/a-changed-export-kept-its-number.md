# Exports gained a field, and kept their format's number

Class 5. Fixed. Found by the second test of the operator's tools.

**Seen.** An export that names [its forebears](a-restored-job-took-another-branchs-name.md) said format 1, so 0.4 restored it without them.

**Cause.** The number was not raised.

**Fix.** Exports are of format 2, and both formats are read.

**Test.** `an_export_that_names_forebears_is_of_format_2` in the end-to-end `exporting.rs`. `stored.rs` restores what earlier releases wrote.

**Cost.** 0.4 refuses the exports of 0.5.
