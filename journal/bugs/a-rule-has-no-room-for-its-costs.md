# The room for a rule's costs was judged by the plain tree, or by floats

Class 4. Fixed. Found by the outside test of rules, and by the design review.

| Seen | Cause | Fix |
|---|---|---|
| `check` said that a true optimum of 18 digits was not the optimum | It added the plain graph's tolls, and took the overflow for a difference | Only the plan's own cost must fit |
| `--round auto` ended in "cost overflow" | It kept 17 digits of a plain tree. A rule's plan is dearer, and a node with capacities has more tolls | Each rule says whether it has room, and a new job drops decimals until it has. A stored job keeps its own |
| Rings on 30 towns with costs of 16 digits were never proved | Duals in floats miss a plan's last units | They are refined by a second LP, on their exact reduced costs. Of 115 such maps 61 were open after 1.5 s, and now all close in 117 nodes together |
| A longest route was refused if a shortest route had a penalty | That plan had to fit | A cheap one is tried too |
| A longest route with a plan over 2^53 units never left its root | It waited for a gap of 0 in floats to shrink | That counts as a stall |
| Rings with a trench of 10^15: "no choice left" | A node with all columns fixed was bounded by their cost, though they broke a row | That row gets a price |
| A penalty edge failed a job with capacities | A node that needs it has a tree too dear to count | Such a node's relaxation lacks the edges that cost as much as the best plan, and its record says so |

**Tried.** To keep only 13 digits with a rule, judged by the median edge. The outside test of that fix showed a matrix whose median was a penalty, which lost all its decimals.

**Test.** `odd_files.rs` in peer's `contract`. exchanges: `no_prices_and_no_choices_lift_the_bound_past_the_optimum` draws caps too.

**Cost.** With capacities, `auto` keeps a few digits fewer.
