# To forbid a road "saved money, and that is proved", since its sites were then offered other drops

Class 1. Fixed.

**Seen.** On 600 sparse random maps, about one variant in five that forbade a class of road was cheaper than its original, by up to 72%, and was called proved. So were a few that raised a price by 2%. A few that left a site out were dearer.

**Cause.** A site is offered only its nearest drops. A variant is the import of the changed files, so it may be offered others, in four ways. A forbidden road makes room among the nearest three, or within 100 m of the shortest, or leaves the site with no road in reach. A part of the roads is cut off, and its sites get long drops to the rest. Two roads that had one price no longer count as one. Or, with no exchange, another part is nearest to most sites. Both optima were true, and the difference was not that of the change.

**Fix.** A variant records whether its changes can only add to the cost, or only save (`variant/trend.rs`). A difference that goes the other way is not proved, and says why, in `what-if`, `compare`, Python and the page. It holds along a chain of changes that all go one way, and between two variants that went opposite ways from one instance.

**Test.** `no_saving_is_proved_of_a_change_that_cannot_save` and `no_saving_is_proved_between_two_variants_that_go_opposite_ways` in `crates/maps/tests/imports/variants.rs`, and `to_forbid_one_more_road_gives_the_map_without_it_and_no_proved_saving` in `properties.rs`, which has the usual rules and any road.

**Cost.** Such a variant has its cost, and no proved difference. One that goes the right way is still the difference between two imports, each with its own nearest drops. Plans have a new fact, `trend`.
Such a difference is true: each cost is the optimum of what `import` makes of those files, over the same sites. 287 random variants all cost what a new import of the changed tariffs did.
It is what the planner would get by making the change, and [not the change's own share of that](a-nearer-line-takes-a-drop-away.md). The same goes for two variants that went the same way, or both ways.

**Tried.** Drops that depend on nothing that a variant changes. A road must be offered once all nearer ones are forbidden. To be the same in every variant it must then always be offered, so every site would have a drop to every road within a kilometre, and plans would leave the roads for the fields. The same argument shows that one more road can raise the optimum of any import that keeps only the nearest drops. Holding the original's drops fixed would make a variant differ from an import of the changed files, and would still need new drops for a site that loses all of its own.
