# A backup from a fleet's first days took answers back, and obeyed a revoked user

Class 2. Fixed.

**Seen.** In the simulator's seed 7100576922 at d47904fd, and then by the outside test on real peers. A fleet's first machine was backed up, and the fleet grew. Restored and cut off, that machine showed a cancelled job as queued, and took a revoked user's cancel.

**Cause.** Copies were believed once every keeper of their own last epoch was heard. The fleet had outgrown that epoch. Two restored machines of a fleet that began with two could do the same.

**Fix.** A seal that rests on copies first asks every entry of `--join` for its epochs, and a sole keeper asks its roster too (`answers/outsiders.rs`). The refusal names the one that is silent. The simulator now excuses a sole keeper only after a snapshot, or if no seed could know better.
Copies that know of no other machine cannot be told from a whole fleet that was restored, and are still believed.

**Test.** `a_backup_from_when_it_was_the_only_keeper_waits_for_its_seeds_or_an_operator`, in the simulator's `tests::spoilt_disks`.

**Cost.** If over half of the keepers' disks are copies or have lost their record of the keepers, a dead entry in `--join` stops the answers. It must be taken out, or an operator runs `recover`.

**Tried.** On paper, to wait for every fleet's roster. It seemed that a fleet's second move would then need an operator. [That was wrong](copies-overlooked-their-roster.md).
