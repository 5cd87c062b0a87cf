# A flyover in two files was a junction

Class 1. Fixed.

**Seen.** In the outside test of formats, five links with the nodes or the levels of their ends cost 2,420 as one file and 820 as two.

**Cause.** The ends' marks were settled for each file by itself, and a road that an earlier file had lost its marks.

**Fix.** They are settled once, after the last file, and a repeated road marks its first copy.

**Not chosen.** Always pooling the nodes. Tiles that each count from 1 would lose every flyover, since no number would have one place. Pooling them unless their numbers clash was built, and an outside test cut districts apart whose ids had nothing in common. So two files share a numbering only if more of their common ids are at one place than at two.

**Cost.** The marks of all files are held until the last is read.

**Test.** `crates/maps/tests/imports/splits.rs` shares the links out at random.
