# `check` passed a tree of 1,000 as `optimal_rounded` where the optimum is 2

Class 1. Fixed.

**Seen.** Two terminals had parallel edges of 2 and 1,000. An answer with the dear one passed if it claimed to be rounded to 30 decimals.

**Cause.** The solver's reader ranked parallel edges in 64-bit units of the answer's decimals. All overflowed and tied, so the dearest was taken for the cheapest.

**Fix.** The checker rounds and adds the answer's own edges, in numbers of any size (`proof/src/prices.rs`). The verdict names the decimals that it is about.

**Test.** `no_number_of_decimals_passes_the_dearer_of_two_parallel_edges` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** None.
