# Witnesses: telling a restart from a restore

**The problem.** A disk must not vouch for what it has lost. A checksum finds a torn record, but not one that is old or gone. 0.3 and 0.4 inferred those from times:
a stamp a microsecond before each birth, an anchor, a sticky bit, and five comparisons. An outside test [broke that in four ways](bugs/the-times-of-files-stood-for-a-disks-history.md),
and the revocations [had no guard at all](bugs/torn-revocations-let-a-revoked-user-in.md).

**Options.** Only the last was built.

| | Why not |
|---|---|
| Mend each comparison | It stays a guess for each file system, and misses a job that is deleted with all its files |
| A manifest, synced with each write | Three syncs for two, on the path of every vote |
| A manifest that is not synced | After a power cut, a newer record looks like one that was put back |
| One name with a sum over all records | It cannot say which job is gone, so one torn record would cost the whole disk |
| A witness for each record | |

**Chosen.** A witness is an empty file. Its name has a hash of the record's contents, its time of modification, and the births of record and directory. Without births the time of
change stands in. Times are only hashed, and never ordered. The directory's one sync covers record and witness. A second witness, of the contents alone, is there during the rename.
A tally is made anew when the number of records changes, so that a record cannot go unnoticed together with its witness.
A forgotten job's record cannot be old, so it is only counted. At first it kept its witness, and the soak test found the files piling up.

| File | Torn, emptied or deleted | Old |
|---|---|---|
| A job's record | The disk does not answer for that job. It is a copy if a forgotten job's is deleted | The disk is a copy |
| `keepers`, `revocations` | The disk is a copy | The same |
| `identities` | The disk no longer speaks for its earlier identities | The disk is a copy |
| A witness, `tally` | The disk is a copy | The same |
| A job's file or plan | Its digest fails, and it is fetched again | The same, if it differs |
| Ledgers, a job's age | Its checksum fails. Others' copies are merged, or work is repeated | Work is repeated |
| `vouched` | Its checksum fails, and the late peer asks again | It counts only for the revocations that it names |
| `sites`, `site-`, `fleet-` | They are made again. The records still name the sites | Sites are only added |
| `changes-of-sites` | Its signatures fail, and it is made again from `revocations` | The same |
| `roster`, `filled`, `machines`, `in-touch`, proofs, the notes of deaths | No vote rests on them | |

**Cost.**

- No more syncs, but two more files are made and removed for each write of such a record, under one lock. Each job has one more inode until it is forgotten.
- Without births, `chown`, `chmod` or a backup by hard links makes a disk a copy at its next start, and so does the upgrade from 0.4. `touch` does so anywhere, as before.
- A file system that reorders a directory's changes in a power cut makes a disk a copy. That is the safe side.
- A copy costs nothing while the other keepers are a quorum. If most are copies, all keepers and [all of `--join`](bugs/a-restored-sole-keeper-believed-itself.md) must be heard.

**What leaves no sign.** A snapshot of the whole file system, which only [the machine's memory](heirs.md) can rule out. And a backup and its restore that both fall within one tick of the file system's clock.
