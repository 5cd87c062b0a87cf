# One way to ask a quorum

**Problem.** Polls, canvasses and a handover's surveys [shared a rule for repeats](short-waits.md#asking-a-quorum), and little else. There were three questions and three answers on the wire.
Each answer took in its keeper's epochs by its own code, though safety rests on that coming first. A check of the margin had its own list of waiting requests.

## The choice

- Every question begins with a `Call`, and every answer with an `Echo`, which passes through `Keepers::heed` before it counts.
- A survey is a canvass with something to sync first, and `pages.rs` answers both. A handover's messages still take no gateway, since those may be the dead.
- Whoever wants a canvass makes one call at every turn. That replaced four.
- A check of the margin is an ordinary waiting request.

That took out about 240 lines, and three circles of imports. It buys no time.

| Not built | Why |
|---|---|
| One tally for canvasses and handovers | A canvass keeps each keeper's marks, and a seal only their join. A wiped gateway would hold 15 copies of every job's mark |
| A poll as a canvass of one job | It writes, carries trees and files, and is answered again after a sync. Only the header would be shared, and now is |

## A poll that has read goes on

A poll began again whenever its epochs changed, so twice in each handover. It then read a later value, and waited for the disks to store that too.
But a read that is over has found all that was acknowledged before it began. A vote that a boot stores the value also stays true: a later seal finds the value there, and an earlier one is told of in the vote.
So such a poll now only adds the new keepers. After a recovery it still begins again, since that gives up on those that were read.

`answers/model` passes with it, rival proposals included (1,156,009 states). Its gain was not timed.
