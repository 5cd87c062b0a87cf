# A blackout left a resumed job with no file

Class 2. Fixed. Found by the outside test of large jobs, as a lead, and shown in the simulator.

**Seen.** No disk had room for a successor's copy of the file, so `resume` got 503. The stopped job was forgotten, and all lost power. The successor was then listed, and its file was on no disk.

**Cause.** A forgotten job's file was deleted at once, though its heir had it only in memory.

**Fix.** While the heir's file is not on the disk, the forgotten job's is renamed to it. That needs no room.

**Cost.** None.

**Test.** `a_successor_whose_file_was_only_in_memory_outlives_its_predecessor_and_a_blackout` in the simulator.
