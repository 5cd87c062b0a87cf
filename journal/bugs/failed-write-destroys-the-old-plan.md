# On a full disk, writing a plan destroyed the old plan of that name

Class 2. Fixed.

**Seen.** `solve q.stp --start q.gpkg --gpkg q.gpkg` ran out of room, and left a stump where the old plan had been. `result --certificate` emptied an earlier proof before its download had begun.

**Cause.** Every command emptied its output and then wrote into it. Four other places each had their own code to write safely, and none was shared.

**Fix.** The crate `durable` writes beside the file, syncs, renames, and syncs the folder. Every output goes through it (`cli/output.rs`), and Python has the same in `durable.py`.
Links are followed, and the old file's mode and owner are kept. Pipes, devices and `/dev/stdout` are written as before.

**Test.** `whichever_step_of_a_command_fails_each_file_is_the_old_one_or_the_whole_new_one`, in `crates/cli/tests/end_to_end/writing.rs`. It fails each write, sync and rename of each command in turn.

**Cost.** Two syncs a file, and room for both copies for a moment. A second hard link to the old file keeps the old contents. A command that is killed may leave a `.gridwise-*.draft`.
A file that cannot be renamed over, since it is mounted by itself or its folder is not ours, is still overwritten in place, but only once its new contents are complete and [it has their room](mounted-file-lost-on-a-full-disk.md).
