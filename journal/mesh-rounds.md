# A fine mesh's rounds: where the time goes, and what did not shorten it

**Problem.** `drops-demanding` [misses its 30 s](mesh-lp.md) on one thread, and both meshes take 13 to 17 s on a machine of a fleet.

**Outcome.** Nothing here is in release 0.4. No change to the method gained time. Four small changes came too late for it, and are on a side branch of the history (a8a3ee7a), as are the commits cited.

Maps are `country.py`'s. The machine was shared, so times differ by a fifth from run to run.

## Where the time goes

| `drops` 41 on one thread | Seconds |
|---|---|
| Before the LP | 3.0 |
| Sweeps, with their set-up | 11.5 |
| Mending, and growths | 3.4 and 1.7 |
| Flows | 2.8 |
| Exact bounds, witnesses and checks | 3.5 |
| The endgame | 5.4 |
| All | 36.7 |

On four threads it took 18 s, and 52 s of processor time. Over seven such runs of two seeds the endgame took from 1.3 to 11.6 s, so that is the tail.

## What lost

Three experiments of 40, 32 and 24 runs varied many settings at once, and a regression gave each one's effect on the gap after three, four and five rounds. The standard errors were 5, 15 and 8%.

| Tried | What happened |
|---|---|
| **Momentum on the duals** from run to run (aa3f8e75). We had guessed that the districts' prices drift at a steady pace | It looked good on one seed. In 24 runs its effect was 0% |
| A faster clock, of 0.65 for 0.78. The gap had seemed to follow the creep | Stalled at 900 to 2,300, and unproved in 60 s |
| Half the sweeps | One seed took 50 s, and the other was unproved in 60 |
| Twice the sweeps | The same gap after two rounds. So what is missing then is cuts |
| Mending against an average of earlier values | 4% and 2%, which is noise |
| Larger growths where more slips through | 15% less after three rounds, and 22% more after five |
| Mending first the cuts that last yielded (1ba40e3f), or with more widening | Better on one seed, and worse or level on the other |
| Ruling out arcs only once a tenth of them can go | Level |
| Eight nested cuts for each flow, and not three | 43% less after four rounds |
| A first stiffness of 1, and not 1.5 | Two fifths less lag. But a mix with 1.15 stalled late, and three of four maps were worse |
| **The best of the searches together** (87a5e3b7 and 1ba40e3f) | Six maps took 207 s, against 195 beside them. Early gaps were narrower, and rounds longer |

**The gap after a few rounds misled us twice.** Only whole runs judge a setting.

There are 45,000 long cuts with a price, and a run mends 3,000 to 4,000. Even in the fifth round a quarter of those yield a cut that is violated by 1% or more.

## What came too late

Together they took `drops` 42 from 21.2 to 17.0 s on four threads, and `optional` 42 from 10.5 to 9.2. Those are single runs, and the later build has other changes of the same hours.

| | By itself |
|---|---|
| A slice of presolve ends without the thread that owns its scope, which may have taken up a check (c7588c2e) | One profile had three of four threads idle for 0.6 s |
| Longer leases in a long sweep of extensions (6c92c5b1) | On four threads the LP began at 1.6 to 1.9 s, against 2.1 |
| A witness is shared evenly, and a bound within 0.1% is checked a third as often (f095e1b2) | Not measured |

### Saving the root

Until arcs are ruled out, a mesh's cuts are whole, and can be restored as they are (87a5e3b7). Later duals take no heed of the dead arcs, so nothing later is saved.
Of three seeds of `drops` on one thread only one was saved, after 16 s and in 22 MB. So it keeps two fifths of a root at best. To keep more, a draft would have to hold the proof of what was ruled out.

## Next

- The clock runs out whether or not the gap has followed it. That is what made the faster clock fail, and it may make a tail on other maps.
- `drops` 90317 settles at a gap of about 110, and sweeps on for two rounds before its endgame. Beginning at 250 to 330 was no quicker.
