# When an absent keeper loses its weight

## The problem

An absent keeper gives way to a spare of its site. The question is what to do when there is none. Round 2 moved the weight to those that were left as soon as that let the fleet
survive one more loss of a keeper or a site. That was both too soon and too late.

- **Too soon.** In 3×3, two of site A's keepers left for 5 s, and the third got all of A's weight. As they returned, it died, and site C too. Five of nine were alive, and refused.
- **Too late.** With five keepers a site, a lost site could be outlived by one more loss either way, so it kept its weight. A minute later three keepers died, and 37 of 60 refused.

The simulator could see neither, because it ran `recover` whenever it was needed, in 21% of its seeds.

## No rule is right for every fault

Take three runs of 3×3, which are the same until five seconds after A1 and A2 have fallen silent.

1. They stay away, and site B dies. We would like A3 and site C to answer, as in round 2.
2. They return as A3 and site C die. Five of nine are well, so A1, A2 and site B must answer.
3. They return, and the network parts A3 and site C from the other five.

Each side of the third run sees exactly what it sees in one of the others. A protocol that answers in both of those answers on both sides of the third, and the two sides have no disk in common.
One could then show a worse tree after the other had shown a better. So no protocol, whatever its quorums or timers, keeps promise 4 and answers in both runs, for any one length of the absence.
All that can be chosen is the length below which the second wins. Dynamic voting (Jajodia and Mutchler 1990) makes it zero, and plain majorities make it endless.

| Rule | 5 of 9, two of them just back | Machines lost one by one, down to two | A site, then three keepers | Two of a site, and 5 s later another site |
|---|---|---|---|---|
| Never move the weight | answers | refuses | refuses | refuses |
| Move it at once | refuses | answers | answers | answers |
| Round 2 | refuses | answers | refuses | answers |
| Move it late, or when the margin is gone | refuses if four are just back | answers | answers | refuses |
| **Move it late** | answers | answers, unless half go within 12 s | answers | refuses |

The first two rows were reasoned and not run. We gave up the last column. Only four machines of nine are left there, so most are not well, and restarts are far commoner than two blows in 12 s.

## The rule

An absent keeper's weight moves once [a quorum has missed it](bugs/one-flaky-machine-takes-the-quorum-along.md) for 12.5 s, or at once if that leaves every majority of the keepers a quorum.

There used to be three graces: 1.5 s if one more loss would cost the quorum, 7 s in a fleet much larger than its keepers, and otherwise 14 s. One leading gateway timed them by its own probes.
The short ones [refused a majority that had just returned](bugs/majority-returns-into-a-loss.md), and the long one [ended too late](bugs/fifteen-seconds-are-too-few.md).

## What is still not a majority of machines

Sites weigh the same, so in sites of 3, 3 and 1 [four machines of seven may be no quorum](bugs/uneven-sites-outweigh-a-majority.md).
And [a blow that takes 8 of the 15 keepers](bugs/a-blow-takes-most-keepers.md) stops 900 machines.

## The check

`sim/checks/majority.rs` calls all that happens between two calms of 15 s a blow, and judges it only by what befell the machines. One seed in twelve is made of such blows.
Of seeds 0 to 1,999, round 2's protocol fails it on 7, and on 6 more a small peer that was cut off ends a job.

## Whose clock it is

Of 2.6 million seeds at bc00b7c and 53815d9, 36 lost a quorum that they should have kept. The weight had not moved in time, and the usual cause was that **an absence was timed by one gateway, from its own first probe**.
Each new gateway began again. A hung disk made that likely, since it cost a gateway its role after 25 s, often in the middle of the next count.

Such a seed needs a second blow in just the wrong place, so they were too rare to work with. A scratch check instead tried, at each calm, every next blow that would leave a majority.
Among the seeds of blows it failed 8 of 1,964 at cc5add4, where the real check failed 11 of 80,000.

| Option | |
|---|---|
| A gateway acts by itself once the leader has neglected a change for 5 s (26fe7d5) | It mended 21 of 25. With the 3 s that a hung disk takes to show, it leaves no time to spare |
| **Every keeper probes all the others, and its answers carry the absences** | Chosen in the end. It takes up to 75 connections between the sites. Version 9 has no room for it, so a mixed fleet goes by each gateway's own probes |
| The roster's word counts, once two rounds of probes bear it out | Tried first, and it left the weight to one peer's view. The roster has the age of the dead already, and a peer that has been of no use for 12 s calls itself unfit. Version 9 carries both |

The same check then showed the rest, and each has a test in `sim/tests/health.rs`.

| Cause | Now |
|---|---|
| Two peers that heard only each other kept a site's first places, since their calls and votes kept their links alive | Only beats and answers to probes do that. A peer that has answered none for 5 s holds no role, and is probed for as long as it is heard of |
| A gateway woke from a pause, took old answers for new, and made keepers of the dead | It is off duty for 2.5 s, as it already was without a vote |
| A peer that restarted or woke on a hung disk said that it could store | It answers no probe until a write has ended, or failed to |
| A new peer whose seeds were dead knew the keepers from a ticket, and led them with an empty roster | It joins through them |

**A wrong guess.** At first only a cut-off peer's calls said that it was unfit, and nothing took that back. After a heal it ranked first in its own view and last in everyone else's, so nobody attached to anybody.
It now refutes that when a call is answered. Making it unfit in its own view too would have reshuffled every role in a site that is cut off.

After all of that, the scratch check failed 1 of 11,881 seeds of blows. There a well keeper had been dropped a quarter of a second before.

## A handover on a bad network

A round of probes that found no quorum used to end the handover, and only those that had answered the last round were asked. With a wiped site of three, five of six must answer in every round.
Now a handover ends only if it stalls, and asks all that it has seen. Simulated, these are the seconds from a wiped site's return until a second site could be lost, in eight runs:

| Network | Before | Now |
|---|---|---|
| 35% lost | 1 to 9 | 1 to 5 |
| Up to 3 s of delay | 10 to 16 | 6 to 14 |
| 20% lost, and up to 1.5 s of delay | 6 to 31 | 5 to 11 |
| 50% lost | 13 to 111, and three times over 130 | 9 to 56 |
