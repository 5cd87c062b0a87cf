# A drop was laid across a forbidden railway whose layer did not say that it was one

Class 1. Fixed.

**Seen.** With `drop,railway,never`, the plan crossed a line that had only a name, or `kind=railroad`. There was a warning. A line that was both a railway and a river was only a railway, and so was one with `railway=none`.

**Cause.** A barrier had one kind, from a few attributes, and one with none fitted no row for a kind.

**Fix.** A barrier has each kind that it says, and more attributes may say it. One that says none counts as the dearest kind that the tariffs have, as a road with no row gets the dearest price, unless a row is for any crossing. The import warns of that.

**Test.** `nothing_is_laid_across_a_railway_that_the_tariffs_forbid` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** A nameless stream is taken for a railway.
