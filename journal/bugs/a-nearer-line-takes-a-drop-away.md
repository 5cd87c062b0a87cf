# One more road, and seldom one more cable, raises the optimum, since it is nearer to a site than what served it

Class 1. Cannot be fixed.

**Seen.** A farm 300 m from the street costs 300. With a track that passes it and goes a long way round, it costs 2,300. Each figure is the true optimum over the drops that
[the documents](../../docs/reference/network.md) state. For existing cable [most ways are mended](existing-cable-took-drops-away.md), and these are left:

- A second cable brings an island into use that is over 100 m nearer to a site than the island of the first. So it is with two cables that are over 100 m apart, and no road within 1 km.
- With no exchange, a second cable makes another part the one that is nearest to most sites. Drops to the first are then held to the 100 m.
- A cable is nearer than one that a drop reached by slanting round the end of a forbidden river.
- Between towns, a cable starts at a town that met no line, and so had been joined at no cost to a cable up to 50 m off.

Such a drop once took straight ones away too. [That is mended](a-slanting-drop-took-straight-ones-away.md).

**Cause.** The rules that give a site its drops look at what is nearest: three roads, none 100 m beyond the shortest, and none if a road is within reach. A town is joined to the nearest line only while it meets none.

**Fix.** None can keep those rules. With the street alone, the farm must have its drop of 300 m. With the track too, that drop is over 100 m longer than the shortest, so it must not.
Let the track be dear enough, and the optimum rises. The same two steps hold for each of the other rules. So "one more line never raises the optimum" and the stated limits cannot both hold.
The limits stay. They keep a plan from leaving the roads for the fields, and a town from being joined for nothing to a cable that it does not meet.
`what-if` [proves no difference](a-saving-from-other-drops-was-proved.md) that goes against its change. `--drops` offers more roads, but not beyond the 100 m: with `--drops 20` the farm still costs 2,300.
To refuse would not do either, since the map with the track is an ordinary one, and has only one reading.

**Test.** Expected failures: `a_nearer_road_takes_no_drop_away` and `a_cable_to_a_nearer_island_takes_no_drop_to_another_away` in `crates/maps/tests/imports/more.rs`,
and `a_cable_that_starts_at_a_town_keeps_no_other_from_it` in `joining.rs`.

**Cost.** None.

**Tried.** Giving a site the drops that it would have without the new line mends the first cable, since "no cable" is one known map. For a second cable, or for a road, every subset of the lines would have to be tried,
and that is a drop to every line within a kilometre.
