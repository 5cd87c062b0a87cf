# The program's own pages filled a peer with the least `--memory`

Class 5. Fixed. Found by the outside test of histories, in `small` with seed 2978932219.

**Seen.** After 80 s of use, a peer of 64 MiB was over its limit with no worker running, and stayed so. It refused 81 reads of under 1 MiB, and stopped its worker every second.

**Cause.** The program has 55 MB of code and tables. A page of those counts as held from its first use, and the system takes none back while the machine has room. They came to 33 MiB, of a limit of 48.
[An earlier mend](the-smallest-peers-cannot-ask-for-edges.md) made one request ask for less.

**Fix.** A peer whose limit is less than twice the program's size gives those pages back every 2 s (`peer/src/program.rs`). Under that load it then holds 21 MiB of them, and the same seed held.
They are really given back, and not only left uncounted, so the peer still keeps within `--memory`.

**Test.** `the_smallest_peer_has_all_its_memory_for_jobs_again_once_it_is_idle`, in the end-to-end `tight_memory.rs`.

**Cost.** Below about 140 MiB, a peer maps the pages that it uses again every 2 s, from the system's cache. That was not timed. Larger peers do as before.
