# One very dear tariff and one very cheap made an import run for ever

Class 4. Fixed.

**Seen.** Three roads and two sites took 900 MiB in 17 s, after the client had gone.

**Cause.** Costs at eight decimal places overflowed in a search for shortest paths. The check of their sum came after it.

**Fix.** The sum is checked first.

**Test.** `costs_that_cannot_be_added_are_refused_before_any_are` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.
