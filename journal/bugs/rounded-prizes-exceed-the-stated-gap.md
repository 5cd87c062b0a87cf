# With prizes, rounded bounds were much further apart than promised

Class 5. Fixed.

**Seen.** With `--round 0` and 1,000 prizes of 0.9, an `optimal_rounded` answer of one edge cost 905 with a bound of 5.

**Cause.** Each forgone prize loses up to one decimal too, and the promise counts only edges.

**Fix.** A new job whose prizes would lose digits keeps more decimals, so that all of them together lose under a tenth of the one that was asked for (`JobSettings::keep_prizes`). The job's settings hold the number that was chosen, so jobs and exports of earlier builds mean what they did.

**Test.** `rounded_prizes_together_widen_the_bounds_by_less_than_one_decimal` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** Such a file is read twice, and a run of it that an earlier build saved is found only under other settings. Where no further decimal fits in 2^60, as with `auto`, each forgone prize still adds up to one of the last. That is about the 17th digit of the cost, and no integer of the search could hold more.

**Tried.** Serving afterwards the sites that pay would mend the tree and not the bound: for a site that is rightly left out, nothing short of a search shows that its lost digits must be paid.
