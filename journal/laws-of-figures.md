# From a question to an instance, and from a tree to a figure

The solver's proof covers an instance. An outside test found 19 ways in which a proved figure was still false, nearly all from two causes:
a variant found its edges by nearness, and a plan was measured along whichever free edges the solver had taken.
`crates/maps/tests/imports/laws/` now holds both steps to five laws, on seeded maps. `GRIDWISE_TEST_SEEDS=0..5000` plays more.

## Which edges a cable is

| Option | Outcome |
|---|---|
| Tighter tolerances | A road and its duct have the very same points, so no tolerance tells them apart |
| A column of edge numbers in each plan | Not built. Stored plans lack it, and lines and places would still need an answer |
| Let the solver choose among twins | Exact for a site with one vertex, and used there. For an exchange's drop or a trunk, "at least one of these, paid once" is no Steiner gadget that we found |
| **The line's very points, and then the edges of the original's plan** | Chosen. With no plan at hand the original is solved first. To take the cheaper twin was a guess, and wrong in 2 of 60 maps |

## Which free edges a plan has

| Option | Outcome |
|---|---|
| A tiny cost on each free edge | Not built. It changes every instance and its optimum, and the solver could no longer contract them |
| Move each site in reach to its nearest spot of the tree | Mends a reach, but not a ring of built cable |
| **Shortest routes over the paid cable and all free edges** | Chosen. The cost is the answer's, but the free edges need not be |

In a town of 6,000 sites with a reach of 50 m and no exchange, a rough outside measure found 1,836 routes over 20 m too long before, and 3 after. Those were within reach of the plan's middle, which now serves them. `gridwise plan` took 0.20 s before, and 0.26 s in a build with assertions.

A first version served a site where its own built drop enters its reach. The plan then lost the rest of that drop, and the site's route was shorter than in the quarter that built it.
Now it is served at the drop's end.

A graph that was not imported has no lengths, so its plan keeps the answer's own edges.
