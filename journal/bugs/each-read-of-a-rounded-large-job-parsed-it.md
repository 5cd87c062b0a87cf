# Each read of a large job with rounded costs parsed its file

Class 5. Fixed. Found by the outside check of clients' records.

**Seen.** A read with `edges=false` took 4 to 7 s for 0.07.

**Cause.** Only the file says what a tree costs in its own numbers, and no peer keeps a large file parsed.

**Fix.** A peer keeps the price of each such job's latest tree. A new tree still costs it one parse.

**Cost.** 32 answers in memory.

**Test.** `a_tree_is_priced_once_whatever_becomes_of_the_bound` in `peer`.
