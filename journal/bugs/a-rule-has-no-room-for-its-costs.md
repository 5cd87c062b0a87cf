# The room for a rule's costs was judged by the plain tree, or by floats

Class 4. Fixed. Found by the outside test of rules, and by the design review.

| Seen | Cause | Fix |
|---|---|---|
| `check` said that a true optimum of 18 digits was not the optimum | It added the plain graph's tolls, and took the overflow for a difference | Only the plan's own cost must fit |
| `--round auto` ended in "cost overflow", or rings on 30 towns were never proved | It kept 17 digits of a plain tree. A rule's plan is dearer, its duals are floats, and a node with capacities has more tolls | A new job with a rule keeps 13 digits, or with capacities what its sites' tolls leave. They are written into its settings, so a stored job keeps its own |
| A longest route with a plan over 2^53 units never left its root | It waited for a gap of 0 in floats to shrink | That counts as a stall |
| Rings with a trench of 10^15: "no choice left" | A node with all columns fixed was bounded by their cost, though they broke a row | That row gets a price |
| A penalty edge failed a job with capacities | A node that needs it has a tree too dear to count | Such a node's relaxation lacks the edges that cost as much as the best plan, and its record says so |

**What is left.** Without `--round auto`, a plan with rings of over about 10^15 units may take a search of millions of nodes for its last units. Exact duals for a whole solution would end that, and were not built.

**Test.** `odd_files.rs` in peer's `contract`. exchanges: `no_prices_and_no_choices_lift_the_bound_past_the_optimum` draws caps too.

**Cost.** With a rule, `auto` keeps up to four digits fewer.
