# Peers that could not read their disks at one start came up as a new, empty fleet

Class 2. Fixed.

**Seen.** Three peers started once while reads of their data failed, as after a restoration with the wrong permissions. All passed `/readyz`, listed no job and logged nothing. With the disks readable again, their job was refused for want of a quorum.

**Cause.** The store turned every error into "no such record". With no `keepers` record a peer drew a new identity, and wrote it over the intact old one. The lists of revocations and of machines were read in the same way.

**Fix.** `peer/store/reading.rs` tells absence from an error. A peer that cannot read one of the files that it starts from logs which, tries again every second, and starts once it can. What no peer can have written, such as a folder in a record's place, is damage, and is reported as that.

**Test.** peer, `store`: `a_record_that_cannot_be_read_is_waited_for`.

**Cost.** One bad sector under a job's record keeps its peer down until an operator puts an empty file there, as the log says.

**Tried.** Starting with the record counted as damaged would keep the peer up, but the next write would replace what may be the last copy of an answer.
