# A drop missed a narrow gap between areas to avoid

Class 1. Fixed.

**Seen.** A house of 10 m stands in a yard of areas to avoid, 100 m from a road. The yard's wall is 20 m away, and has one gap of 4 m. A straight drop from the house's corner
would pass it. The import found none, and reported the house as out of reach. Of five places for the gap, a drop was found at two.

**Cause.** There were two. A drop always began at the point of the outline that is nearest to its foot, so a passage that is in sight only from the middle of a wall was never used.
And the search for the parts of the map that can be used looked for a gap from one corner, and then tried the drop from another.

**Fix.** A building with no other drop may be left anywhere (`roads/drops/doors.rs`). Points half a metre apart are tried, which finds every straight way that is as wide.
That comes before a drop through a neighbour's building, or across a motorway. The legend has the point as a bend of the drop, so no format changed.

On 4,267 real buildings north of Bayreuth, those whose every drop crosses a neighbour fell from 8 to 1, and the import took no longer (0.5 processor seconds).

**Not built.** An exact search over the lines through two corners of obstacles is quadratic in those, and would add only gaps that nobody can dig.

**Test.** `a_drop_leaves_a_yard_by_its_only_gap`, with five gaps between areas and between neighbours. It also holds the drawn drop against its price, a variant, and the next import.
