# The rivals on planners' maps

`scripts/rivals.py GRIDWISE SCIPSTP MAP 120` ran on the 30 cities and nine regional requests, with de9550d4, SCIP-Jack 2.0 (SCIP 8.0.2, SoPlex 6.0.2) and pcst_fast 1.0.10.
These are single runs on a crowded Xeon. SCIP-Jack's came an hour before the others. [The benchmarks](../../docs/reference/benchmarks.md#the-rivals-on-one-core) have the result.

**SCIP-Jack** gets each site as a terminal whose edges carry a toll.

- With costs in cents it aborted on a "wrong bound", so they are rounded to whole units.
- On 13 cities it had a tree, 0.08 to 3.6% too dear, and on 15 it printed none. It often stopped itself after 77 to 110 processor seconds.
- Its results on `andorra-revenue` and `andorra-exchange` are void, by a fault of the script. Its tree was one lone site, which pays no toll, and the script subtracted one all the same. [That is mended](../bugs/a-rivals-lone-site-paid-no-toll.md), and the two were not run again.
- It aborted on six regions. In the one that we looked at, it reported a lack of memory.

**pcst_fast** gets only each site's cheapest drop. With a reach that throws most of the choice away, so those figures show what a user would get, and not what the method could do.
