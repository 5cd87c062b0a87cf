# A ring of built cable between towns was opened where the solver chose

Class 1. Fixed.

**Seen.** A town 7 km from its exchange by built cable could be given a route of 24 km, the other way round the ring. Listed as a limit by the fix along roads.

**Cause.** Only plans along roads took the shortest routes over free edges.

**Fix.** Every imported map does.

**Test.** `a_ring_of_built_cable_between_towns_gives_each_its_shortest_route` in `crates/maps/tests/imports/laws/routes.rs`.

**Cost.** A plan's free routes need no longer be those in its answer's `edges`. One search for shortest paths, where there is a choice.
