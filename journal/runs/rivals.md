# The rivals on planners' maps

`scripts/rivals.py GRIDWISE SCIPSTP MAP 120` ran on the 30 cities and nine regional requests, with de9550d4, SCIP-Jack 2.0 (SCIP 8.0.2, SoPlex 6.0.2) and pcst_fast 1.0.10.
These are single runs on a crowded Xeon. SCIP-Jack's came an hour before the others. [The benchmarks](benchmarks-of-0.4.md#the-rivals-on-one-core) have the result.

**SCIP-Jack** gets each site as a terminal whose edges carry a toll.

- With costs in cents it aborted on a "wrong bound", so they are rounded to whole units.
- On 13 cities it had a tree, 0.08 to 3.6% too dear, and on 15 it printed none. It often stopped itself after 77 to 110 processor seconds.
- Its results on `andorra-revenue` and `andorra-exchange` are void, by a fault of the script. Its tree was one lone site, which pays no toll, and the script subtracted one all the same. [That is mended](../bugs/a-rivals-lone-site-paid-no-toll.md), and the two were not run again.
- It aborted on six regions. In the one that we looked at, it reported a lack of memory.

**pcst_fast** gets only each site's cheapest drop. With a reach that throws most of the choice away, so those figures show what a user would get, and not what the method could do.

## A country, and a longest route

These are single runs of 80ce878d, two at a time on two cores of a busy Xeon. The country has a million premises and 518 exchanges, from a fresh seed of an unpublished generator. It was imported with `--format stp`, and given to `scripts/rivals.py GRIDWISE - MAP 420`.
Times are processor seconds. The rivals' leave out reading the file.

| | With no rule | Seconds | With no route over 20 km | Seconds |
|---|---|---|---|---|
| Gridwise, on one thread | 1,924,785,931 | 397 | 1,932,809,727 | 397 |
| Its checked gap | 0.006% | | 0.32% | |
| pcst_fast | 10.9% dearer | 46 | It cannot keep the rule | |
| Shortest paths | 37.7% dearer | 4 | 36.5% dearer | 4 |

Shortest paths go by cost with no rule, and by length with it. pcst_fast again has only each premise's cheapest drop. Gridwise's plans were verified as it ran, and did not go through `check`.

**A longest route beside HiGHS.** `scripts/fuzz-routes.py GRIDWISE 552100 20 40` makes 20 maps of 40 junctions. Gridwise proved them in 1.1 s in all, with certificates, and half of them on two threads. HiGHS took 95 s on a flow model, on one thread and with the time to build it. The optima agreed.
That model has a flow for each premise, so it does not reach a town's size. [Rings](../rings.md#beside-highs-and-scip) were set beside HiGHS and SCIP earlier. Capacities and opening costs have not been.
