# Drawing a plan with rings took the square of its sites

Class 4. Fixed. Found by the outside test of extremes.

**Seen.** A city of 13,120 protected premises ended 41 s after its time limit, deaf to Ctrl-C. `plan` took 101 s for 60,000.

**Cause.** Each site had a search of its own, which covered most of the plan.

**Fix.** One search for all sites, after Suurballe and Tarjan (1984). The walk that marks rings skips what is marked.

**Test.** `each_second_route_is_what_a_flow_of_two_costs_beyond_the_first` in `crates/maps/src/plan/rings.rs` holds its values against Bellman and Ford on 2,000 graphs. The time is no test.

**Cost.** None.
