# What made the root of a reach slow

**Problem.** A city with a reach of 200 m took a minute, and one with 300 or 500 m was mostly open after 40 s.

Times are processor seconds on one thread, verified, in builds with no link-time optimisation. Each is one run, on a machine whose load went from 20 to 90 on 32 cores.
The same run took from 16 to over 23 s in that time, so trust rounds before seconds. The end of a search swings by a factor of two with any change.

## Where the time went

Of the 59 s of `aachen-reach200`, the steps took 39%, flows 12%, and witnesses with their checks about 10%. The timeline said more than the profile: five dives of four to seven
rounds each were about half of the root, and their trees were soon beaten. On `utrecht-reach50` the first dive alone took over 25 s. That was the round which [had not been traced](doubt.md).

## What each change gained

| Change | By itself |
|---|---|
| **Wide instructions in every build** (3d9d8905). The steps' closure was called through a shim that was not inlined, so they ran on SSE2 | Their vector part fell from 30% of a solve to 8%. We did not look at a build with link-time optimisation, which may never have had the fault |
| **No dive until the cuts are in**, except within the search of the support. That search makes as good a tree from a poor one | With twenty new groups for a chain and rarer ruling out, `lauf-reach200` went from 18 to 14 s |
| **Rounding joins the farthest site first**, on junctions (`lp/farthest_first.rs`) | After 13 rounds its tree is 3 to 5% above the LP, where nearest first was 7%. With all of the above, `aachen-reach200` took 28 s |
| **A solved LP dives on its support alone** | 0.3 to 1.2 s a dive. It found the optimum of `aachen-reach200` before the first split |
| Twenty new groups along a chain in a round, not six | 13 rounds for 17 at 100 m, and 19 for 22 at 200 m, each a little dearer |
| **A layer leaves out the points along a street** (`proof/search/streets.rs`) | Finding and charging layers had been 17%. The one whole solve that we timed was level, under a rising load. The share was not measured again on that file |
| **Only the ways from outside a rim count** (`lp/rims.rs`) | The root of `lauf-reach200`: 6.7 to 4.7 s, and a quarter less work in flows |
| Arcs out of dead ends are closed from the start | The same root: 5.6 to 4.7 s |
| Spare groups are tested by sample | A third off a round's flows at 200 m, for a few more rounds |
| **A source must be nearly whole** | See below |
| **Wide cuts are rationed** among prizes | The root of `aachen-full`: 10.9 to 7.0 s. On `pei` with revenue one round's flows had taken 9 s |
| No second ascent, and no tests by distances, on a large map that is mostly served | The LP of `aachen-all` starts after 3.3 s, not 6.6 |
| The few groups that list their whole inside are trimmed first | `aachen-reach500`: 2.4 million edges to 0.73 |
| `import` lists an inside only if *every* required site is near, and not just two | The same file: 2.34 million edges to 1.08 |

## A gap that was not there

At 500 m the LP crept along 1% below the optimum, with next to no shortfall, while a prototype's had no gap at all. A junction that had sent a sink 0.9 became a source,
and so hid every cut round it that was violated by less than a tenth. The LP saved that tenth on every trunk. And what it had sent might be flow that only turned back.
A source must now have, and send, all but ten times the creep. Round 24 then had the value that had not been reached in round 40.

## What lost

None of these was committed. Each was a few lines.

| Tried, on the root of `aachen-reach200` unless named | What happened |
|---|---|
| More sources, by a flow to each whole junction that the walk passes | No gain. We had blamed long hauls, but the work is spread evenly: most is in visits of 10^4 to 10^6 units |
| The same with no flow, from an inflow of 0.7 | Half the work in flows, and a bound 0.2% lower |
| Topping the carried unit up after each sink | It hides cuts: 6 to 20% short after 24 to 46 rounds |
| No creep on idle arcs | Seven times the entries |
| A first creep of 0.005 or 0.002, or three times the steps | Level, and slower |
| More relabels, or three nested cuts | Half as much again in flows |
| No ascent on any large map with a reach | `pei` with revenue went from 21 s to over 45. Most of it does not pay, and the ascent deletes that. We had kept this map aside, and it caught the same mistake twice |
| Rationing every wide cut to the end | On that map the LP seemed to have its cuts while 0.4% short, and was split. Late, only cuts round an eighth of the map count |
| The ascent's cuts as the first rows | On `pei` the root took 6 rounds, but the solve was no shorter. With a hanging hub they have 4 million entries |

## Where it stands

The maps are as 0.4 imports them. "Now" is 424923d9, with all else that had changed by then, under three times the load of "before".

| | Before | Now | Four threads, by the clock |
|---|---|---|---|
| `aachen-reach200` | 59 | 28 | 14 |
| `aachen-reach100` | 35 | **Over 45**. Builds on the way took 25 and 27 | |
| `lauf-reach200` | 18 | 12 | |
| `aachen-all` | 16 | 16 | 7.7 |
| `aachen-reach300`, `lauf-reach300` | Open at 40, earlier | 33, 43 | |
| `aachen-reach500`, `lauf-reach500` | Open at 40, and 39, earlier | 0.6% open at 45, 18 | |

Side by side, at 82f7d04a, `aachen-all` and `aachen-full` took 21 and 20 s where the old build was open at 23, and `lauf-all` 7 against 16. The other twelve requests of `cities` with a reach took 2 to 10 s at 424923d9.
`streets` had a mean of 7.0 s against 7.4, but `poa1000-reach300` was open at 25 s where it had taken 24.

The regions are not solved. On two threads at 85 s, `utrecht-reach50` had a checked gap of 0.8% in 2.4 GB, and `leipzig-reach50` one of 0.0001% in 1.7 GB.
On one thread, builds on the way had Utrecht at 0.12% after 157 s, and proved Leipzig in 96 s and 1 GB: it costs 73,726,237.70.

## A second look

Trees have since become [patches](patches.md), and revenue has [a page of its own](reach-with-prizes.md). The rest of the profile was flat: on `aachen-reach200`, steps 27%, flows 21%, the checker 14%, and no other part over 8%.

| Change | By itself |
|---|---|
| A group gets no more nested cuts once they are long | Two cuts each were a fifth less work to the same bound, on four cities. But they cost Leipzig's farms a round or two, so the limit is on arcs |
| Arcs are ruled out a fifth at a time, since each time takes a dual to the checker, and each shown bound checks all of those again | One such dual in the root of `aachen-reach200`, not four |
| A bound is not hurried to the checker for a gap far below 0.1% | Leipzig had spent 7 s of 55 on four checks, the last for a gap of 10^-7 |
| No zero-half cuts in a node whose value is above the cutoff | Not measured alone |

| Tried, and not committed | What happened |
|---|---|
| Dropping each group that another implies, in a throwaway program | 13% of Utrecht's, 24% of Leipzig's, 43% of Prince Edward Island's, and 3% of Aachen's at 100 m. Not worth a rule in the checker |
| Strict tests of the spare groups, or tests of all | Level at 100 to 500 m. They are not what makes the last rounds slow |
| Flows for half of the sinks, or only for those with a dual | Level |
| A smaller or faster falling creep, at 300 and 500 m | Fewer rounds early, and dearer ones |
| Few steps while the LP's value still rises, or in strong branching | Level on eight cities, within a noise of a factor of two for each |

These are single runs at a load of 70 to 90, with [the endgame](endgame.md) and all else that had changed by then. The first three cities swing by a factor of two with any change.

| Seconds | Before, on a quieter machine | e40093ea | e8f61d56 | That, relabelled | Four threads, at the two |
|---|---|---|---|---|---|
| `aachen-reach200` | 23 | **30** | **Over 30** | Over 30 | 22, over 25 |
| `aachen-reach100` | 34 | Over 30 | 25 | Over 30 | 16, 15 |
| `aachen-full` | | 21 | 12 | 11 | 4.5 |
| `aachen-all` | | 7 | 9 | 15 | 6.0 |
| `lauf-reach100`, `-reach200` | | 10, 14 | 13, 15 | | |
| The other twelve cities with a reach | | 1.6 to 6.3 | | | |
| Aachen at 300 and 500 m | | 26, 30 | | | |
| Lauf at 300 and 500 m | | 21, 12 | | | |
| `leipzig-reach50` | 73 | 41, in 0.9 GB | | | 28 at the second |
| `utrecht-reach50` | | 0.15% open at 75, in 1.7 GB | | | 0.019% open at 150, in 3.5 GB |

`streets` had a mean of 6.4 s against 8.3, side by side. Aachen at 200 m is one place, and it took 13 s on four threads in one run before there was an endgame, and 22 in a later one without.
Utrecht's LP is done after about 35 s on four threads. It is then 0.015% short, in a few places of 20,000 to 60,000 rows.

## What to try next

- **The LP on only the groups that have rows.** A window of 34,000 edges has a round in 10 ms, and the city of 305,000 in 200. Utrecht has 26,000 junctions among 950,000 points.
  Exact duals, drafts and the checker all pass over every point, mostly on one thread. So four threads give a city only twice the speed, and Utrecht takes 1.6 GB.
- **Deep nests for a few far groups.** At 500 m the LP has 2,000 rows, and takes 30 rounds to find them, two for each group in a round.
- **Probing a small map whose sites list their insides** took 6.5 s of 7.1, for 500 sites. It should not be tried there.
- A file still has an edge for each rim point.
