# A peer that had moved took its own last boot for a twin, and the fleet needed an operator

Class 5. Fixed.

**Seen.** `chaos` of the outside check, with seed 490408089, ran with nine peers on a sixth of a core, beside four busy loops. From its 74th second the fleet had no quorum, and 45 s of calm brought none back.
`gridwise recover` was needed. Nothing was wrong or lost. Five peers that had only restarted at another address had each logged that "another machine runs on a snapshot of this disk".

**Cause.** There were two.

- The roster gave a member's age, which left out the time that its message had been on its way. A hop added a tenth of a second. Where hops took longer, the same news was younger each time that it came round, so the dead stayed alive.
- A peer [took a live member with its own identity for a twin](a-cloned-disk-shares-its-identity.md), on that hearsay alone, once 3 s had passed. It marked its disk as a copy. With most disks copies and their old addresses silent, no seal was sound.

**Fix.** An entry also has the member's own clock, and only later news makes it younger (`overlay/member.rs`). A twin counts only if it has answered a probe (`peer/twins.rs`), so the 3 s are gone.

**Test.** `sim/src/tests/ghosts.rs`. The same run, on the same share of a core, then held, and no peer took a new identity. That is one run, and the fault needs luck: of three before the fix, on 0.17 to 0.38 of a core, only that one broke.

**Cost.** Three bytes in each entry of the roster.

**What it does not show.** That seed had [once missed a deadline by 31 s](../runs/second-check-of-0.6.md) on a crowded machine, and then recovered by itself. Its record was not kept, so ghosts are only a likely cause.
After the fix, a peer with a damaged disk and some dozens of readers still refused for 18 s of calm, which is [the known limit](starved-peers-refuse-for-too-long.md).
