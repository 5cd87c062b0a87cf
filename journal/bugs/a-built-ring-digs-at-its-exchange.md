# A protected plan that was given back dug again, mostly at its exchange

Class 1. Fixed.

**Seen.** On 15 of 120 cuts of Aachen, Andorra and Lauf, mostly for under 1% of the plan, and once for 18%. On three more, sites with a built ring were called `exposed`.

| Cause | Fix |
|---|---|
| Built cable brings ways that its plan's map lacked: links, drops of its own, and other outcomes in shared trenches. A way round a bridge takes its exemption, as of an exchange's only drop | A bridge that a protected site was built to hang on stays one, unless some way round has none of those edges (`limits/trenches/settled.rs`). So a new road or exchange still gives it a second route |
| An exchange that is a building was measured from its middle. The free edge to its wall, where two built drops began, was taken for one trench | Its drops begin at its walls |
| An exchange's built drop that touched a house was taken for that house's, and parted from its ring | It is a street to other drops |
| A built ring turned back at a sharp fork. Its arms now had joints near their tip, so one gave way | [They fail together](a-line-gives-way-to-a-ring-that-it-could-pass.md), and both stay |
| Cable that was dug on a bridge shared the trench of that on the path below | It has its road's level |
| An exchange that stands on its cable got a drop to a neighbour's built one, which so lay on a ring | That drop carries none |
| The neck of two built drops on one line counted as a street | It counts as a drop |
| Two lines of a built ring were put in one trench by a third beside both, or by all else that their street lay on | The two are judged by themselves |
| A short piece of built cable was taken for a copy of one that crosses it | It is a copy only if the way round is free |

**Considered.** To withhold an exchange's drops to built cable mends only the first row's commonest form. To let built rings overlap twice as much was built for the bridge's case, on a wrong guess at its cause, and was taken out. A free twin for each such bridge would let a plan pass it twice. To judge the map without the cable needs each built edge to be the twin of a road's, and rests on the same ties.

**Test.** `a_ring_that_is_built_needs_no_second_drop_to_its_exchange`, `two_built_drops_from_one_corner_of_an_exchange_are_two_routes` and `a_new_road_or_a_new_exchange_still_gives_a_built_site_its_second_route`, in `maps`.
`two_built_drops_that_share_less_than_a_metre_stay_two_routes` and `a_line_beside_two_of_a_built_ring_does_not_put_them_in_one_trench` are what is left of two real cuts. The last row has no test.
The fixes were made on 700 cuts. None of those digs now, nor any of 700 new ones. [Some other maps still do](built-rings-still-dig.md). On one cut, [two sites are called exposed](a-built-drop-over-a-neighbour-exposes-both.md).

**Cost.** A site that was built `exposed` stays so if its only new way takes a link, an old exchange's new drop, or a street that has two lines. It takes the plan's sites, and not its cables alone.
Two streets of a built ring that share less than 2 m count as apart, though one may lie on many such.
