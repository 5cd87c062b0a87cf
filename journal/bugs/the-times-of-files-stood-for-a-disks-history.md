# Restores and purges went unnoticed, and restarts passed for restores

Class 2. Fixed.

**Seen.** By the outside tests of the protocol and of operators' tools.

| On | This | Led to |
|---|---|---|
| A directory that had once been moved | A job's record was deleted | A proved job ran again, with a worse tree |
| An upgraded directory | A backup from 0.2 was copied over it | A forgotten job ran again |
| A file system with no times of birth | Any backup was copied over it | The same |
| A file system with whole seconds | A restart | Every disk was a copy, so one dead machine stopped the fleet |

**Cause.** The store guessed a directory's history by comparing the times of its files with each other.

**Fix.** Each record that a vote rests on has a [witness](../witnesses.md). The old signs are read once, at the upgrade, with the grain that the anchor shows.

**Test.** `peer/store/tests.rs`, on fine times, coarse times and no births.

**Cost.** That page has it.
