# After `recover` a job may show a worse tree, and a part that was only cut off answers too

Class 2. Cannot be fixed.

**Seen.** A minority is cut off, and an operator runs `gridwise recover` there. Both parts then answer, each for itself, until they meet. If the others really are lost, a tree that only they held is gone.

**Cause.** That is what the command says: the keepers that do not answer are gone for good.

**Why no fix exists.** The minority sees the same silence whether the rest are dead or cut off. If they are dead, the operator is promised answers, so it must answer in both cases. The majority sees the same silence
whether or not anybody has run `recover` beyond the cut. If nobody has, it is promised to need no operator, so it too must answer in both. No message passes between them, so neither can know what the other has shown.
And what only destroyed disks held cannot be read.

**What holds.** Nothing but an operator's word does this. A client that sends `seen` is never told a worse cost. Once the parts meet, the old keepers are fenced off and the better trees spread.
And `recover` changes nothing if [a seal](old-disk-takes-a-read-back.md) is possible.

**Test.** `both_parts_keep_what_they_have_acknowledged_beside_each_other`, in `sim/src/tests/recoveries.rs`: a cancel and a new job of the old keepers outlive the meeting. Its demand that nothing go back meanwhile is expected to fail. Also `a_fleet_without_a_quorum_refuses_until_it_is_recovered_and_then_fences_off_the_old_keepers`. The simulator's seeds excuse only what no live disk held at a recovery.

**Cost.** None.
