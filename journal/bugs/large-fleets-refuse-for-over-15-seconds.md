# A fleet of 54 refused reads for up to a minute after a large blow

Class 5. Fixed.

**Seen.** In the check of the promises with seed 522992089. In `thin-links`, on 10 Mbit/s with 1% loss, reads were refused for 25 to 60 s after a pause of 18 peers, and for 20 s after a blackout. In `sites-wiped-in-turn` it was 26 s.
In `upgrade-in-faults` with seed 835308384, one wiped peer of nine refused for 45 s on a busy core. The promise is 15 s (P20). Nothing was lost, and no operator was needed.

**Cause.** Not the seal, which was over in seconds. We counted the messages by kind, and found five floods. Each grew as answers came later, so the fleet stayed behind long after the blow.

| What | At its worst |
|---|---|
| Every solution crossed, in order, though a better one waited behind it. Votes queued among them, and workers with late bounds found still more | 30 trees of 20 kB a second, on connections that carried 13 |
| Each keeper that knew a better tree sent it with its vote, and again at each repeat of the poll | Ten trees for each poll and repeat |
| A poll sent its tree to every keeper that had not yet said that it had it, and always did so for a stopped job | 12 Mbit/s from the wiped peer, whose core was too busy to read the votes |
| While the keepers changed, every vote and canvass carried its voter's epochs | 16 Mbit/s |
| Each peer canvassed the keepers for each cancelled or forgotten job, up to ten times a second, and repeated each canvass | 13,000 messages a second |

**Fix.**

- A link has about 16 KiB of a part's solutions in flight, and of those that wait it keeps only the latest (`peer/network/latest.rs`). A message that fits in a packet passes them.
- A vote only names a long tree, and the poller fetches it from one voter. A vote across the gateways only names its epochs (`answers/digests.rs`). Either counts once the poller has what it names, as if it had come late.
- A poll repeats itself less often the more polls its peer has, and only to those that it still needs, and sends its tree only to those that have answered without it, unless the news is its own. A keeper that is a leaf asks its parent first.
- A canvass that no client waits for goes once a beat at most. The others are spaced by how long the keepers take, and only two may be overdue. One that needs only a quorum first asks two large sites of three.

**Test.** `tests::thin_links` in the simulator, and `a_link_that_is_behind_skips_to_the_latest_solution_and_lets_a_vote_pass`. They count messages.
Both runs of seed 522992089 then held, on three busy cores: refusals ended 3 s after the pause, 12 s after the blackout and 6 s after a wipe. So did `upgrade-in-faults`, and the lab's older failures, once each: `large-turnover` 2139953221,
`sites-wiped-in-turn` 1162280685, `site-then-keepers` 1328679576 and `hung-disks` 1305706673. One run that holds proves little, and 12 s is not far from 15. A fleet that is starved of cores [can still miss it](starved-peers-refuse-for-too-long.md), as `sites-wiped-in-turn` did with seed 755142242.

**Cost.** A read takes one more round trip if only a keeper abroad has the newest long tree, or during a change of keepers in a large fleet. In a burst of cancellations, a peer that is no keeper stops work up to a second later, or 2.5 s if a message is lost or the keepers change. It takes no new work on the job meanwhile, or a wiped peer would search a cancelled job again.
Polls, votes and canvasses have new fields.

**Tried.** The first two floods alone were not enough: `thin-links` still broke after the blackout. Nor were the first three and the last. Without the first of the changes to polls, a peer with 64 clients on a busy core still refused for 45 s in `chaos`. With two solutions of each part in flight, whatever their size, two jobs filled a connection's window, and no ledger crossed.
