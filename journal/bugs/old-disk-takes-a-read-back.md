# One disk from a backup voted, and a cancelled job ran again

Class 2. Fixed.

**Seen.** a1 and b1 acknowledged a cancel while c1 was cut off. a1 came back with a backup from five seconds earlier, and b1 was out of reach.
Some seconds later a1 and c1 showed the job as `running`, by a quorum. A whole site that was restored did the same to costs and to lower bounds.

**Cause.** Only a keeper's own boot may vote, but a seal took the word of restarted disks once the other keepers had been silent for 5 s.
That was a timeout standing in for a quorum.

**Fix.** `answers/seal.rs` has one rule, which reads no clock. A seal holds in two cases.

- Every quorum of the old epoch has, among those heard, a keeper that has run throughout, or two restarted disks that show no sign of harm. So no one disk decides.
- Every keeper is heard, or an empty disk has its place. Then nobody is left who could know better.

A disk that was restored by copying files does show a sign. The store names an empty file after the times of birth of itself and of its directory, which no copy keeps, and looks
for records that are younger than their contents (`peer/store/copies.rs`). Such a disk takes a new identity. It still speaks for the old one, but is believed only in the second case. So any number of copies take
nothing back while a holder is left, and a fleet whose directories were all copied to new machines needs no operator. Two peers that run from copies of one directory used to count as one disk twice. They are now two.

**What cannot be had.** c1 is cut off, a1 restarts, and b1 falls silent. Either b1 is dead and nothing happened, or a1 and b1 acknowledged something and a snapshot has rolled a1 back. a1 and c1 see the same
bytes in both, so to refuse in the second is to refuse in the first. Against two snapshots in one quorum, three sites of three would have to refuse after every blackout that leaves a site dark. We do not go that far.
And if every holder of an answer is rolled back, nobody can know.

The same goes for a1 and a2 that restart just as a3 and all of site b die. The five that are left see the same bytes as if a1 had only been cut off, had rejoined a3 and site b, which are then five and must answer, and had been rolled back.
It would not help to record their absence in an epoch, since that story comes after it. The rule refuses no more than this: only when some quorum has, among those heard, nothing but one restarted disk. Peers that were paused or cut off have not restarted, and count at once.

**Test.** `tests::old_disks` in the simulator, `a_copy_is_told_from_the_original_until_the_peer_has_taken_note` in the store, and `answers::model`, which fails with either half of the rule left out
(`TrustsOneDisk`, `TrustsCopies`). The simulator's seeds restore copies as well as snapshots, and no longer excuse a read that one disk takes back.

**Cost.** A bare majority that includes a keeper which has only just restarted now waits for one more keeper, or for `gridwise recover`. That is so for two sites of one machine after a blackout, and for five of nine
if four die within a second or two of a restart among the five. Searches go on meanwhile.
The check of the promises counts that as a breach of P21. At 6796b0d0, with seed 777134415, it [did so](../runs/promise-checks.md#the-check-at-6796b0d0) in `absences` and `return-into-a-loss`.
A pong has a new field, and a disk two new small files. While the fleet speaks the previous version a copy counts as an empty disk, and a gateway of 0.2 still seals by the old rule.

**Tried.** At first the 5 s went altogether. The rule was then kept, but two snapshots misled a fleet whose holder booted a second late. So the wait is back, beside the rule and not in its place. And at first copies counted for nothing while a keeper was unheard, so five of six needed an operator if two were copies. They now make up the quorum, beside keepers that meet every quorum. The rest was tried only on paper. Waiting for every keeper's disk is simpler, but needs an operator after each blackout with a dead machine. A counter that the other keepers remember catches only backups from before the cut.
Giving a copy a new identity and nothing else needs no new field, but then moving a whole fleet's directories needs `recover`.
