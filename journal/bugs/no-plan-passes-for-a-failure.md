# To have no plan within the capacities passed for a machine's failure

Class 5. Fixed. Found by the outside tests of clients' records, extremes, rules and bids, and by the design review.

**Seen.** Eight hopeless files of seven vertices made every peer rest, so another user's job waited for a minute. `solve` failed on a map for which `check` accepted a plan, and `curve` lost all its points. An exchange that its own premises overfill failed with "no choice left".

**Cause.** The engine searches only from a plan. `exchanges` had a private search for one, which ended in a `Failure` whether it had proved anything or given up.

**Fix.** That search is now complete, is saved, and closes a node only by the checker's receipt. If all close, the job is `infeasible`, and its certificate has those nodes. A map of over 1,000 sites goes on with its heuristics, and shows and saves its bound. A note in the answer says which of the two holds. A root's own premises are held against its capacity as the file is read.

**What is left** has [a page of its own](a-large-hopeless-map-never-ends.md).

**Test.** peer's `contract`: `so_are_capacities_that_add_up_but_that_no_plan_keeps`, `an_exchange_that_its_own_premises_overfill_is_refused`. exchanges: `tiny_maps_have_the_optimum_of_brute_force_and_a_certificate`.

**Cost.** Certificates have format 6. Peers take such an `infeasible` on its finder's word, as they do `optimal`, and `check` needs its certificate.
