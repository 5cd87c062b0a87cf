# Four valid files with an Exchanges section ended in an inner failure

Class 5. Fixed. Found by the outside test of rules, and by the design review.

| Seen | Cause | Fix |
|---|---|---|
| Leipzig with candidates, a reach and a longest route: "the two allow different arcs" | The checker knows that a yard is entered only from its gate's side, and so bars the way back. The solver did not | It has the same rule |
| Free cable from another exchange through a yard: "no choice left" | The first root to reach a plot got it, so its gate's edge was dropped | A plot belongs to its gate if that edge is laid |
| A lone root with terms and a longest route: "the checker rejected the solver's work" | With terms the checker dropped the islands of a plain graph, and the solver kept them | A plain graph is read alike with terms and without |
| An optimum of 0: "the search gives no proof" | No search is made for it, so no fragment came | A part that costs nothing needs none, as in the checker |

**Test.** `odd_files.rs` in peer's `contract`.

**Cost.** A file with yards and a longest route numbers its links otherwise, so the LP of a root that 0.6 saved for one begins again. Its plan, bound and finished nodes stay.
