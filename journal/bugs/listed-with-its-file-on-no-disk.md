# A job was listed while its file was on no disk

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** Three disks had room for a record but not for the file. The submission was refused, but the job was listed, and after a restart it stayed so with no file. Keepers that are too small for a file listed it in the same way.

**Cause.** A record with a tree is listed whatever becomes of the file, and a file in memory was enough for that tree. A small keeper went by a second site's intent to fetch it.

**Fix.** Those records say that the file has crossed only once their own disk has it, or those of two sites have had it (`Job::upload_beside`). Older records mean what they did.

**Cost.** One more write where a tree is found before the file is synced. A submission that needs the votes of small keepers takes one more round.

**Test.** `a_job_is_not_listed_while_its_file_is_in_memory_or_on_one_disk` in `crates/sim/src/tests/copies.rs`.
