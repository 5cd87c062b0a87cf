# A job of 0.2 with a loosely written toll showed other edges after the upgrade

Class 1. Fixed. Found by the outside test of the operator's tools.

**Seen.** A tree of cost 12 had edges of 5, 103 and 4, and no export of it could be restored. Its `#toll` line had a remark, more spaces, or CR for its end.

**Cause.** Later releases read such a line as a comment, though the job's stored offset still came off the cost.

**Fix.** If the tolls as they are read today do not add up to that offset, they are read as 0.2 did. To read every stored job so would have changed those of 0.3 that have lines of both kinds.

**Cost.** None.

**Test.** `an_export_is_restored_as_it_was` in the end-to-end `stored.rs`. It has three such exports that 0.2 wrote.
