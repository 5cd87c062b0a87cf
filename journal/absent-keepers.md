# When an absent keeper loses its weight

## The problem

An absent keeper gives way to a spare of its site. The question is what to do when there is none. Round 2 moved the weight to those that were left as soon as that let the fleet
survive one more loss of a keeper or a site. That was both too soon and too late.

- **Too soon.** In 3×3, two of site A's keepers left for 5 s, and the third got all of A's weight. As they returned, it died, and site C too. Five of nine were alive, and refused.
- **Too late.** With five keepers a site, a lost site could be outlived by one more loss either way, so it kept its weight. A minute later three keepers died, and 37 of 60 refused.

The simulator could see neither, because it ran `recover` whenever it was needed, in 21% of its seeds.

## No rule is right for every fault

While A1 and A2 are away, we would like {A3, C1, C2, C3} to be a quorum, in case site B dies. And we would like {A1, A2, B1, B2, B3} to be one, in case they return as the others die.
The two have no member in common, so one must lose. Dynamic voting (Jajodia and Mutchler 1990) picks the first, and plain majorities the second.

| Rule | 5 of 9, two of them just back | Machines lost one by one, down to two | A site, then three keepers | Two of a site, and 5 s later another site |
|---|---|---|---|---|
| Never move the weight | answers | refuses | refuses | refuses |
| Move it at once | refuses | answers | answers | answers |
| Round 2 | refuses | answers | refuses | answers |
| **Move it late, or when the margin is gone** | answers | answers | answers | refuses |

The first two rows were reasoned and not run. We gave up the last column. Only four machines of nine are left there, so most are not well, and restarts are far commoner than two blows in 15 s.

## The rule

An absent keeper's weight moves, if that makes more sets of the present keepers a quorum:

| When | If |
|---|---|
| After 1.5 s | One more loss would cost the quorum |
| After 7 s | The fleet could lose more machines and keep a majority than it could lose keepers. They are then only a sample, and three deaths among them are no rare thing |
| After 15 s | Otherwise |

An absence counts only up to the start of a round that a quorum answered, and only since every round has had one. The first version missed both, and 4 of 227,000 seeds showed it.
A gateway that stopped hearing in the middle of a round proposed the few that had answered, and that pending epoch then needed a quorum of its own. Another came back from a cut
with a long absence on everybody's account.

Counting the sets replaced a tuple of three margins. It leaves alone what gains nothing, such as the third keeper of a lone site, who can still break a tie if it returns.

## What is still not a majority of machines

Sites weigh the same, so in sites of 3, 3 and 1 the first three and one more are most machines and no quorum. "A majority that spans two sites, or all but one site" would be a
quorum system without that flaw. But a peer of the previous version would count the same epoch differently, so it takes two releases.

And a blow that takes 8 of the 15 keepers stops 900 machines. No fallback on the other 892 is safe, since they cannot tell that from a partition with the keepers behind it.

## The check

`sim/checks/majority.rs` calls all that happens between two calms of 15 s a blow, and judges it only by what befell the machines. One seed in twelve is made of such blows.
Of seeds 0 to 1,999, round 2's protocol fails it on 7, and on 6 more a small peer that was cut off ends a job.

## What is open

Of 1,593,600 seeds at bc00b7c, 44 failed. None gave a wrong answer or took one back.

| Seeds | What happened |
|---|---|
| 25 | A blow left a majority and no quorum. Six were read, all with hung disks or peers that could not be reached, and in each the weight had not moved in time. A new leading gateway begins the 15 s again (14103256). Peers that hear only each other can keep a site's first places, and then nobody there changes the keepers (15555857) |
| 16 | Too little time went on new nodes after the calm. The two that were traced were running tiles, which that check does not count (11052622) |
| 3 | A presolve went to and fro between peers that had no memory to parse it, which is mended (15077132). A job made no progress, for a reason that is not known (14603241). The simulator itself panicked, which is mended (15525495) |

An unfinished change (26fe7d5) mends 21 of those 25 lost quorums, but breaks a test of wipes on a lossy network, so it is not in the tree.

Of another 1,000,038 seeds at 53815d9, from 40000000, 24 failed. None gave a wrong cost or an invalid bound.

| Seeds | What happened |
|---|---|
| 11 | A blow left a majority and no quorum (40028052) |
| 9 | Too little time went on new nodes after the calm (40214263) |
| 3 | A resumed job showed a lower bound below its predecessor's. That is [mended](bugs-found.md) (40726533) |
| 1 | Peers spun. It has not been traced (40737295) |
