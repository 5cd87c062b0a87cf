# A rival's lone site paid no toll

Class 1. Fixed. Found in [the runs of the rivals](../runs/rivals.md).

**Seen.** `scripts/rivals.py` gave SCIP-Jack false costs on two maps with prizes.

**Cause.** Each edge of a site carries a toll, which the script takes off again. A plan of one site has no edge, so it saved its toll, and beat every real plan.

**Fix.** Where a site could be a plan by itself, two more sites must be served, from any road. SCIP-Jack was not at hand, and has not been run on these files.

**Test.** `test_a_lone_site_does_not_save_its_toll` in `tests/test_rivals.py`, by brute force.

**Cost.** On such maps the rival has two more edges for each spot that serves a site.
