# One failure detector

## The problem

Round 2 had six ways to decide that a peer was gone, each with its own state: links that fell quiet, the roster's ages, pings of the keepers, leases, the roll call, and a
quicker rule for what operators were shown. None of them knew what another had found, and none looked at a disk unless it returned an error.

So with fsync blocked at one keeper after another, the epoch never changed, though nine spares were there. From the eighth every submission failed, `recover` found
nothing to recover, the margin read 7, and every `/readyz` passed. Keepers that could send but not be reached counted too.

## What there is now

| Was | Is |
|---|---|
| Four rules for "alive", by who was asking | One verdict: well, cannot store, unreachable or dead (`overlay/detector.rs`) |
| Pings, with their own table of who had answered and who was suspect | Probes, which anyone may ask for, with one table (`probes.rs`) |
| A link that was quiet for 2.5 s went on a list of its own | It is probed after 1.5 s, and passed over if that fails too. The time is the same |
| The roll call judged a holder by its renewal alone | It has the holder probed. One that answers while its ledger is still on its way keeps its work |
| Leases | Still there, but they judge work and not peers: a lost gift's lease runs out too |

It is an accrual detector (Hayashibara and others 2004) in the plainest form: it says how long a peer has left a probe unanswered, and each user has a patience of its own.
One patience for all cannot work. At the roll call's 0.3 s keepers would change at every lost packet, and at the roster's 7 s [short jobs take 2.6 times as long](rescue.md).

## Seeing a disk hang

An idle keeper writes nothing, so nothing of it can be overdue.

| Option | |
|---|---|
| Time only the writes that happen anyway | The first to find a hung disk would be a client. Eight could hang unseen on a quiet night |
| Answer each probe only after a fresh sync | A hung disk would look like a dead peer, and every probe would wait for a disk, the roll call's too |
| Every peer writes at every beat | 900 syncs a second, where a lab's peers share one disk |
| **A peer that is probed writes at every beat, and others at every twentieth** | 15 to 30 small writes a second in any fleet. The answer says whether they end |

A disk is stuck if no write at all has ended for 3 s while one was waiting. A limit for each write would take a large file on a slow disk for a hang. Roles move only after
12 s of it, since a shared disk that stalls would otherwise set hundreds of peers moving at once.

## Telling everybody

Only first gateways probe the keepers, but every peer shows a margin.

| Option | |
|---|---|
| Each peer says of itself that it cannot store, or hears nobody | A peer that hears nobody sends only calls to its seeds, which are in the previous version and have no room for that. And it cannot know that only one site reaches it |
| Whoever fails to reach a peer says so to all | One deaf gateway would slander the fleet, and reports would go round in circles |
| **A first gateway's findings go down its own site, and those about its own site go abroad** | Each site shows what is true from there. It costs a byte an entry |

A peer that has long heard no quorum, or cannot store, calls itself unfit, which version 9 already carries. Its first gateway then probes it, to learn which.

## Late news

An age is as of the moment that it was sent, and the receiver cannot know how long ago that was. So [the dead lived on](bugs/a-moved-peer-took-its-ghost-for-a-twin.md) wherever a hop took more than the tenth of a second that it adds.

| Option | |
|---|---|
| Add more at each hop | No sum is enough for a starved peer, and three hops must stay well within 7 s |
| Add the link's round trip | It misses the time in a queue, and on a connection that was cut and is mended |
| **Pass on the member's own clock, as heartbeat counters do (van Renesse and others 1998)** | News that comes round again changes nothing. One late message still makes a member look younger, once |

## Wrong guesses

- **That starved peers lose their quorum only by being slow.** The first run beside busy loops had no quorum after 45 s of calm, with hardly a late packet. Five disks had been marked as copies.
- **That a full disk was already handled.** The spares that a gateway asked were the first five of each site, who were the keepers themselves. An unwell one now makes room.
- **That an answer to a probe should refresh the roster.** A member's entry is taken only if it is newer than what is held, so its own news would never get in again.
- **That a restarted peer spoke the newest version.** For one beat it counted its own remembered entry as a live peer of the previous one. That did no harm until lower bounds
  came with version 10: 2 of 6,000 seeds then showed one that fell.

## Deaths in another site

Leaves and relays hear of a distant member only every ten beats or more ([membership](membership.md)), so by its age it could be doubted only after 25 s.
Sending every age at every beat is what the roster was rebuilt to avoid, and a gateway that judged other sites by age would call 300 live peers dead at each change of gateway.
So a site's own gateway says who has died, in a flag that entries have. A report covers what was known of the member then, so any later sign of life ends it. A site that dies
whole has nobody to speak for it, but its first few members are heard of at every beat, and their silence is enough.

Measured in round 2: 300 real peers on three cores, with a paced job. Each round killed three at random, and polled eight others. Seconds until they showed it:

| | Rounds | Own site, medians | Worst | Another site, medians | Worst | An idle peer, % of a core |
|---|---|---|---|---|---|---|
| Before (757f38c) | 2 | 7.1 | 7.6 | 24.9 to 25.2 | 25.7 | 0.117 |
| Now | 8 | 6.7 to 7.3 | 7.8 | 7.8 to 8.7 | 9.2 | 0.122 |

The ten peers at the deciles logged the 24 deaths and no others, but for one that logged 21. The margin to 10 s is thin: it is seven beats, and up to one for each of three hops.

**Open.** With 900 peers and a job on the same three cores, the fleet was overloaded in both of two runs: it refused the job, and called hundreds of live peers dead.
757f38c took the job and kept its roster, in one run. The cause is not known, and much else changed in between. Logging the roster took about a tenth of the CPU, and
now stops at a fingerprint when nothing has changed. In one run since, the job was taken, but four of ten peers still doubted 23 to 207 live peers of their site 25 s later. Dearer handshakes, and the news of doubts that now crosses sites, are the other suspects.
