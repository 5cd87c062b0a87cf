# A site says who of its own has died

## The problem

A peer showed a death in its own site after 7 s, and one in another site after 25. Leaves and relays hear of a distant
member only every ten beats or more, which keeps their costs from growing with the fleet ([membership](membership.md)). So its age says little.

## Options

Only the last was built.

| | |
|---|---|
| Send every age at every beat | 900 entries a beat to each leaf, which is what the roster was rebuilt to avoid |
| Ask a peer of each site when a client asks | Every scrape of 900 peers would cross the slow links, and the logs would still be late |
| Let a gateway judge other sites by age | Each change of gateway leaves a gap, in which 300 live peers would be called dead |
| **Pass on the word of the dead peer's own gateway** | It travels as news already does, in a flag that entries have. No message changed |

A report of death covers what was known of the member then, so any later sign of life ends it. A site that dies whole has nobody to speak for it, but
its first few members are heard of at every beat, and their silence is enough.

Keepers, placement and the setting aside of jobs keep the patient rule. A mistake there costs work, and here only a line in a log.

## Figures

300 real peers on three cores, with a paced job. Each round killed three at random, and polled eight others. Seconds until they showed it:

| | Rounds | Own site, medians | Worst | Another site, medians | Worst | An idle peer, % of a core |
|---|---|---|---|---|---|---|
| Before (757f38c) | 2 | 7.1 | 7.6 | 24.9 to 25.2 | 25.7 | 0.117 |
| Now | 8 | 6.7 to 7.3 | 7.8 | 7.8 to 8.7 | 9.2 | 0.122 |

The ten peers at the deciles logged the 24 deaths and no others, but for one that logged 21. The margin to 10 s is thin: it is seven beats, and up to one for each of three hops.

**Open.** With 900 peers and a job on the same three cores, the fleet was overloaded in both of two runs: it refused the job, and called hundreds of live peers dead.
757f38c took the job and kept its roster, in one run. The cause is not known, and much else changed in between. Logging the roster took about a tenth of the CPU, and
now stops at a fingerprint when nothing has changed. In one run since, the job was taken, but four of ten peers still doubted 23 to 207 live peers of their site 25 s later. Dearer handshakes, and the news of doubts that now crosses sites, are the other suspects.
