# Snapshots of two disks take an answer back while its other holders are away

Class 2. Cannot be fixed.

**Seen.** In the simulator. It is what remains of [the old disk](old-disk-takes-a-read-back.md). In three sites of two, sites A and B acknowledge a cancel. Both machines of A are rolled back by snapshots, and meet only C. After 5 s they show the job as running, until they meet B.
So do copies, if no holder is left at all, and one snapshot if the record is damaged at every other holder.
[Some restores from before 0.5](some-restores-went-unnoticed.md) count as snapshots. A machine that is put back together with its memory passes for one that was paused, and can mislead by itself.

**Cause.** A snapshot leaves no sign once its machine has rebooted. A seal outvotes any one, and no more.

**Why no fix exists.** A and C see the same bytes if B is dead, nothing was cancelled, and A has only lost its power. A rule that outvotes n snapshots fails at n + 1. If every holder is rolled back, no disk knows better, and the fleet is just one that has had a blackout.
So the only rule that takes nothing back never answers after a blackout, and the operator who must then be asked has no more to go on.

**Tried.** On paper, two rules that narrow it. To outvote two snapshots needs an operator after every blackout that leaves one site of three dark, even with three machines in each. To take any disk that its [machine's memory](../heirs.md) does not bear out for a copy helps only where a snapshot comes with no reboot.

**Test.** `two_snapshots_take_no_answer_back`, in `sim/src/tests/old_disks.rs`, is expected to fail.
