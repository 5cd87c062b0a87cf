# With every copy of its file lost, a retried job showed no tree where one had been shown

Class 2. Fixed.

**Seen.** Two of three disks lost a job's records, and the third all but its verdict. A retried submission was told `queued`, with no cost.

**Cause.** There were three. A keeper listed a verdict in a handover only together with the job's file. The two other disks could seal before the third had answered. And a handover gave up on a verdict that those two lacked.

**Fix.** A keeper lists any verdict that it has, and the handover makes a floor of it. A seal that rests on restarted disks gives the other keepers 5 s to answer. And only keepers that have run throughout can rule a verdict out,
unless the handover has stalled. If the third keeper stays away for longer, this is [two disks rolled back without a trace](old-disk-takes-a-read-back.md), which no fleet can tell from a blackout.

**Test.** `a_verdict_that_outlives_every_copy_of_its_file_is_shown_when_the_file_returns` in `crates/sim/src/tests/keepers.rs`.

**Cost.** After a blackout that leaves a keeper dark, reads wait those 5 s, as they always did.
