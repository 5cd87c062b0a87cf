# Seals: which file an output may replace

**Problem.** An output should replace last time's, and nothing else. The guard of 0.6 knew foreign files by their first line, their format or a date. Each outside test found another that it did not know: a sheet with a title, a plan edited with SQL, a key.

| Option | Why it lost |
|---|---|
| Know our own files by their heads | It cannot see an edit. A planner's notes are in our own sheet, under our own headings |
| A hash inside each file | Eight formats need eight ways, a CSV has no place for one, and an instance's bytes are its identity |
| A hidden list beside the outputs | It works on any file system and for any user. But it litters every folder, a copy of one file loses it, and writers must share it |
| An extended attribute alone | NFS 3, FAT and some mounts of containers have none, and `cp` drops it |
| A list in the user's state alone | A container, a service and a colleague have another home, or none |

These were weighed, and not built.

**Chosen.** The last two together, since each covers what the other lacks. Both hold one value, a hash of the output's kind and bytes (`cli/src/seal.rs`), and either is proof. The attribute is set on the draft, so it arrives with the name.
Every way to lose a seal ends in a refusal, and never in a loss.

The kind keeps a comparison from replacing last quarter's plan, and a study's copy from replacing an import. Python writes its own files, and asks the program for the verdict and the seal, so the rule is written once.

**Cost.** An output is read once more, and so is the one that it replaces. Outputs of 0.6 are refused once: nothing can show that they are unchanged, and to keep the old guard for them would keep its losses.
A user with no home, on a file system with no attributes, has to delete an output before writing it again.
