# A full disk still destroyed a plan that could not be renamed over

Class 2. Fixed.

**Seen.** With the output mounted by itself, as in a container, and its disk full, `solve --geojson` failed and left the old plan empty.

**Cause.** [Such a file is overwritten in place](failed-write-destroys-the-old-plan.md). Its new contents were complete by then, but on another disk, which says nothing of the room on this one. The file was emptied first.

**Fix.** It is first lengthened to its new size, and synced. If that fails it is cut back, and is as it was (`overwrite` in `cli/src/output.rs`).

**Test.** `a_file_that_is_mounted_by_itself_is_kept_on_a_full_disk` in `cli/tests/end_to_end/writing.rs`.

**Cost.** One more sync for such a file. With no second name to write under, a power cut in mid-write can still spoil it, and so can a full file system that never writes in place. Mount the folder instead.
