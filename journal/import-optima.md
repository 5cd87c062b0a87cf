# Which drops a site gets, and the optima that moved

**Problem.** The documents promised a drop to each of a site's nearest three roads. Two unwritten rules left some out: a road that led on from a nearer one,
and a road behind another. Both assumed that the nearer road is the cheaper way there, which [tariffs make false](bugs/drop-to-a-second-road-left-out.md).

**Choice.** The second rule is gone, and the first holds only at the same price. Without the first, a street would cost less the more lines it is drawn in.

## What moved

Each figure is a proved optimum, on OpenStreetMap's roads with invented prices. The last column is the present import with just those two rules put back.

| Request | Before | Now | Change | With the two rules |
|---|---|---|---|---|
| aachen-drops | 5,944,420 | 5,890,950 | -0.90% | -0.015% |
| aachen-points | 5,957,837 | 5,905,639 | -0.88% | -0.002% |
| aachen-reach30 | 3,075,900 | 3,071,031 | -0.16% | -0.034% |
| aachen-reach50 | 1,813,355 | 1,810,865 | -0.14% |  |
| andorra-drops | 24,411,884 | 23,434,745 | -4.00% | +0.006% |
| andorra-exchange | 8,044,908 | 8,021,246 | -0.29% |  |
| andorra-full | 4,593,914 | 4,526,079 | -1.48% |  |
| andorra-points | 24,410,125 | 23,423,396 | -4.04% | +0.004% |
| andorra-reach100 | 16,916,327 | 16,919,153 | +0.02% |  |
| andorra-reach200 | 13,148,656 | 13,148,656 | +0.00% |  |
| andorra-reach30 | 23,044,455 | 23,054,396 | +0.04% | +0.000% |
| andorra-reach50 | 20,675,679 | 20,673,635 | -0.01% | +0.000% |
| andorra-revenue | 7,937,878 | 7,916,414 | -0.27% |  |
| lauf-drops | 7,469,601 | 7,412,881 | -0.76% | -0.001% |
| lauf-exchange | 5,739,202 | 5,701,599 | -0.66% |  |
| lauf-points | 7,459,598 | 7,409,211 | -0.68% | -0.005% |
| lauf-reach30 | 4,527,107 | 4,529,386 | +0.05% | +0.000% |
| lauf-reach50 | 3,105,697 | 3,106,046 | +0.01% | +0.000% |
| lauf-revenue | 5,732,403 | 5,695,197 | -0.65% |  |

- **The two rules explain nearly all of it.** What they leave is under 0.04%. It was not traced further, and the other fixes that touch drops are roads with a `layer`, and barred spots that no longer hide others.
- **Most fall,** since a drop at 30 a metre may now lead across a dear road, or to where a cheaper one begins.
- **A few rise a little.** A site still has three drops, so a nearer road that now counts can take the place of a further one. At a flat price Liechtenstein's 43 places rise by 0.4%, and its 9,001 buildings fall by 0.7%.
- **`andorra-full`** also has existing cable, which had no links and now has some 3,700.
- The demo's optimum is the same to the cent. Germany's towns rise by 0.18%, since they are now [measured on the ellipsoid](bugs/town-lengths-on-a-sphere.md).

The other requests import, and were not solved again.

## Drops that serve their neighbours

With a reach, a site's new drop [now serves the sites that it passes](bugs/a-neighbours-drop-serves-nobody.md). Only requests with a reach move, and all fall.
The shorter the reach, the more sites lie out of reach of any road, side by side.

| Request | Before | Now | Change |
|---|---|---|---|
| aachen-reach30 | 3,071,031 | 2,491,932 | -18.9% |
| aachen-reach50 | 1,810,865 | 1,696,435 | -6.3% |
| andorra-reach30 | 23,054,396 | 22,637,212 | -1.8% |
| andorra-reach50 | 20,673,635 | 20,478,158 | -0.9% |
| andorra-reach100 | 16,919,153 | 16,855,639 | -0.4% |
| andorra-full | 4,526,079 | 4,487,604 | -0.9% |
| andorra-all | 4,497,410 | 4,458,936 | -0.9% |
| lauf-reach30 | 4,529,386 | 4,268,364 | -5.8% |
| lauf-reach50 | 3,106,046 | 3,093,036 | -0.4% |
| lauf-all | 2,686,957 | 2,678,995 | -0.3% |

## When one more road can still raise the optimum

`crates/maps/tests/imports/properties.rs` holds random maps to this, and to the same for existing cable. The rules for drops leave four exceptions, all in [the documents](../docs/reference/network.md):
the new road takes the place of a site's third, or makes a drop 100 m longer than its shortest; it leads to another at the same price; it comes within reach of a site that had drops;
or it is nearer than a drop that slanted round the end of a river. In longer runs of the tests the last first showed at seed 1,668 for a road, and 2,111 for a cable.
A road that joins two parts of the roads also takes away the long drops that led from one to the other. Existing cable did too, [and no longer does](bugs/existing-cable-took-drops-away.md).
Offering every drop would end them all, and let a plan leave the roads for the fields.
[Nothing less would](bugs/a-nearer-line-takes-a-drop-away.md), so `what-if` proves no difference that goes against its change.
