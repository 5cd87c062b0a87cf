# One disk from a backup voted, and a cancelled job ran again

Class 2. Fixed.

**Seen.** a1 and b1 acknowledged a cancel while c1 was cut off. a1 came back with a backup from five seconds earlier, and b1 was out of reach.
Some seconds later a1 and c1 showed the job as `running`, by a quorum. A whole site that was restored did the same to costs and to lower bounds.

**Cause.** Only a keeper's own boot may vote, but a seal took the word of restarted disks once the other keepers had been silent for 5 s.
That was a timeout standing in for a quorum.

**Fix.** `answers/seal.rs` has one rule, which reads no clock. A seal holds in two cases.

- Every quorum of the old epoch has, among those heard, a keeper that has run throughout, or two restarted disks that show no sign of harm. So no one disk decides.
- Every keeper is heard, or an empty disk has its place. Then nobody is left who could know better, [unless one has moved](a-stranger-at-a-moved-keepers-address.md).

A disk that was restored by copying files does show a sign. Its [witnesses](../witnesses.md) no longer bear its records out. Such a disk takes a new identity. It still speaks for the old one, but is believed only in the second case. So any number of copies take
nothing back while a holder is left, and a fleet whose directories were all copied to new machines needs no operator. Two peers that run from copies of one directory used to count as one disk twice. They are now two.

**What is left** has its own pages: [two snapshots](two-snapshots-take-an-answer-back.md), and [the refusal after a reboot](a-rebooted-keeper-makes-no-bare-majority.md).

**Test.** `tests::old_disks` in the simulator, `a_copy_is_told_from_the_original_until_the_peer_has_taken_note` in the store, and `answers::model`, which fails with either half of the rule left out
(`TrustsOneDisk`, `TrustsCopies`). The simulator's seeds restore copies as well as snapshots, and no longer excuse a read that one disk takes back.

**Cost.** That refusal. At first it [followed any restart](a-restarted-keeper-made-no-bare-majority.md), as [the check at 6796b0d0](../runs/promise-checks.md#the-check-at-6796b0d0) found. A pong has a new field, and a disk two new small files.

**Tried.** At first the 5 s went altogether. The rule was then kept, but two snapshots misled a fleet whose holder booted a second late. So the wait is back, beside the rule and not in its place. And at first copies counted for nothing while a keeper was unheard, so five of six needed an operator if two were copies. They now make up the quorum, beside keepers that meet every quorum. The rest was tried only on paper. Waiting for every keeper's disk is simpler, but needs an operator after each blackout with a dead machine. A counter that the other keepers remember catches only backups from before the cut.
Giving a copy a new identity and nothing else needs no new field, but then moving a whole fleet's directories needs `recover`.
