# Reach and revenue as a plain problem

**Problem.** A planner wants "any cable within 200 m serves this site", and "serve it only if it pays". These are the group and the
prize-collecting Steiner problems. The solver, the checker and the certificate know only the plain one.

## Options

| | For | Against |
|---|---|---|
| Teach the solver both variants | Their own reductions and bounds | Every rule of the checker needs a second argument. Not built |
| Drop the sites that look unprofitable, and solve the rest | Simple | Not exact: two poor sites may pay together. Not built |
| **Transform** (Duin and Volgenant 1987) | Proofs hold unchanged | Needs large constants, and a long reach is hard for a plain solver |

A site becomes a terminal with a free edge to each place that serves it. A revenue is one more edge, to a hub. All its edges carry
a *toll* that is dearer than any way round, so it is a leaf and no cable passes through it. The file lists the tolls in comments. Once the parser has
seen that every tree must pay them, it takes them off every cost, bound and gap that is shown. `roads/model.rs` does this for `import`, and `prizes.py` for Python.

Reach is continuous: a cable should stop where it enters the circle, and not at the next junction. So roads are cut at each rim. Only the
rim's nodes get an edge, unless the whole plan might lie inside the circle.

## Evidence

`crates/maps/tests/roads/optima.rs` puts a node on every 25 cm of 600 small towns, and runs Dreyfus and Wagner's program over every set of sites. It shares
nothing with the transformation, and agrees on all of them to within its step. The one disagreement, at first, was over a lone site that must
be served: the plain problem lays nothing for it, not even a drop. That was kept.

The price is in time. These are real solves on two shared cores, with `--verify`, one run each, of every building in two extracts of OpenStreetMap:

| Reach | Central Helsinki, 495 buildings | Kotka, 2,215 buildings |
|---|---|---|
| 30 m | 2.8 s | 0.5 s |
| 40 m | 3.3 s (one thread) | 0.7 s |
| 50 m | a gap of 10% after 20 s (three cores, not verified) | |
| 100 m | | 10.5 s |

Once circles overlap many streets, the problem is a set cover, and the cheap bounds are weak. Dropping a site whose circle holds
all of another's places would shrink it, and has not been tried.
