# A site's drops depended on where ways were cut

Class 1. Fixed.

**Seen.** A dear road that bends round a site was one road, but cut at the bend it was two, and with `--drops 2` the cheap street behind it got no drop.
Links, ties and drops round a barrier also moved with the order of the lines, their direction, and points on straight stretches.

**Cause.** Each feature counted as a road, and each of its points as a corner.

**Fix.** Drops and links are found from [the shape of the lines](../drops-that-are-dug.md#what-one-road-is). The optimum changes by this much when ways are cut at every point, turned and shuffled:

| Map | Before | Now |
|---|---|---|
| Lauf | +0.99% | -0.0001% |
| Andorra | not run | -0.007% |
| Andorra, with existing cable and `--snap 5` | +1.9% | -0.056% |

**What an end still means.** By the documented rules, a line's end is joined to a line within 0.2 m, a route's end to a town within 50 m, and a built drop is the site's at its end.
A cut in such a place makes another network. Cutting Andorra adds 13 such junctions, which are the likely cause of what is left there.
To join at every bend within 0.2 m would mend most of that, and would join roads that only cross. It was not tried.

**Test.** `crates/maps/tests/imports/redrawn.rs`: 300 random maps cost the same, within 0.15, when merged, cut, turned, shuffled, drawn twice or given more points.

**Cost.** About 0.7% more edges among Andorra's hairpins, and next to none in the two towns.
