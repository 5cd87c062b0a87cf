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
A cut in such a place [makes another network](a-cut-beside-another-line-joins-the-two.md). That is all that is left. We cut the ways at every node, and then at all but those within 0.2 m of another line:

| Buildings of | Optimum | Cut at every node | Nodes spared | Cut at the rest |
|---|---|---|---|---|
| Aachen | 4,423,527.95 | +1.84 | 54 | +1.85 |
| Lauf | 6,124,801.01 | -8.35 | 5 | -8.35 |
| Andorra | 21,970,564.30 | -1,636.18 | 28 | -3.77 |
| Andorra, with existing cable, cut too, and `--snap 5` | 15,906,277.63 | -8,888.86 | 28 | -0.47 |

The last column is under two in a million, which fits the rounding: each piece is priced to 0.01, and a drop within 2 cm of a cut ends there.
To join at every bend within 0.2 m would mend most of that, and would join roads that only cross. It was not tried.

**Test.** `crates/maps/tests/imports/redrawn.rs`: 300 random maps cost the same, within 0.15, when merged, cut, turned, shuffled, drawn twice or given more points.

**Cost.** About 0.7% more edges among Andorra's hairpins, and next to none in the two towns.
