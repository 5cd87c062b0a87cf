# A drop misses a narrow gap between areas to avoid

Class 1. Open.

**Seen.** A house of 10 m stands in a yard of areas to avoid, 100 m from a road. The yard's wall is 20 m away, and has one gap of 4 m. A straight drop from the house's corner
would pass it. The import finds none, and reports the house as out of reach, so the plan leaves it out and says so.

Of five places for the gap, a drop was found at two. 0.5 finds no more. It made no difference whether the road was 100 or 600 m away, or whether the house was itself an area to avoid.
So the guess in [drops and buildings](../drops-and-buildings.md), that the house's own area is to blame, does not explain these scenes.

**Cause.** Not found. A drop always starts at the point of the outline that is nearest to its foot, which rules out a gap that is in sight only from the middle of a wall.
That explains a gap straight ahead, but not the one in the test.

**Remedy.** Draw the way through the gap as a road, or as an existing drop.

Test: `a_drop_leaves_a_yard_by_its_only_gap`, an expected failure.
