# A drop was dug through a neighbour's house

Class 1. Fixed.

In Lauf's optimum 774 of 5,933 drops entered another site's building by over 10 cm, for up to 42 m. Nothing said so. Now 10 do, and the report lists the sites that have no other way. The optimum is 2.6% dearer, and can be dug.

[Drops that keep out of buildings](../drops-and-buildings.md) has the design. Tests: `laws/neighbours.rs`.
