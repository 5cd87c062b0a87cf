# One blow that takes 8 of the 15 keepers stops a fleet of any size

Class 4. Open.

**Seen.** In three sites of seven, eight keepers die at once. Thirteen machines are well, and refuse until an operator runs `recover`. Nothing is lost or taken back.

**Cause.** Only five machines of a site vote.

**Fix.** None yet, and only one is possible. Say that some machines may acknowledge an answer by themselves. The rest cannot tell their deaths from a cut with them behind it, still answering. So the rest must refuse, however many they are.
A fleet that outlives the loss of any minority must therefore sync every answer on half of all its machines. No fallback on the others will do.

So every machine must be a keeper. Nothing that is stored forbids it, but raising `KEEPERS_PER_SITE` is not enough. In a fleet of 900:

- Each answer takes 451 syncs, and each read as many votes. They would have to be summed up each site's overlay, so that one message crosses a slow link.
- Every keeper probes all the others, which would be 800,000 probes a beat. A sample would have to say who is missing.
- An epoch names each keeper's boot, so each restart is a handover and a sync everywhere. Epochs would have to travel as differences, and restarts be taken in together.

**Tried.** Every machine as a keeper, with nothing else changed, in [a patch](more-keepers-and-a-horizon.patch). Three simulated sites run one job, and then lose the most keepers that leave a majority of the machines.

| Machines a site | Keepers | Between sites, each second | With a read a second | After the blow |
|---|---|---|---|---|
| 7 | 15 | 417 messages, 19 KB | 27 KB | refused |
| 7 | 21 | 704 messages, 29 KB | 45 KB | read everywhere in 0.7 s |
| 16 | 15 | 485 messages, 24 KB | 35 KB | refused |
| 16 | 48 | 3,263 messages, 122 KB | 181 KB | read everywhere in 1.6 s |
| 30 | 90 | 11,053 messages, 402 KB | 423 KB | 15.9 s, which misses the 15 |

The traffic grows with the square, so 900 machines would send 40 MB a second while idle. With 7 a site, the first 29 of the simulator's tests of keepers and membership pass, and so does the scene above.
That is safe, since any choice of keepers is, but only moves the limit to 11 of 21. It has not been through the other tests or run on real peers, and is not in.

What limits the risk is that keepers are replaced within about three seconds, and that in a large site they are leaves, which a fault of the gateways and relays does not touch.
If a tenth of a large fleet dies at random in one moment, it takes eight keepers 3 times in 100,000.

**Test.** `most_of_a_large_fleet_answers_after_a_blow_that_takes_most_of_its_keepers`, in `sim/src/tests/keepers.rs`, is expected to fail.

**Cost.** None.
