# An answer did not keep just what it said

Class 1. Fixed.

**Seen.** An outside test of imports found three forms. `--serve zone=Nrth` was ignored, and so was `--serve isp=None` or a key of twelve digits. `--serve status=active` served the `inactive` too.

**Cause.** An answer with none of a file's values was dropped, in the trust that the question would come back. None does for a sheet, or one of our own columns. Cells became blanks or dates before an answer saw them. Our words for built beat the user's list.

**Fix.** A file that has the heading and nothing to keep is asked about. A value that no file has is refused, unless each value of its column is named. A cell that an answer names stays as it is written. Only a bare code adds to our words.

**Not chosen.** Leaving out all of a file that has none of the values. That is right for a tile, but another register may mean something else by that heading.

**Cost.** A kept list of answers that names a value which one map lacks must now name that map's other values too.

**Test.** `crates/maps/tests/imports/answers.rs`.
