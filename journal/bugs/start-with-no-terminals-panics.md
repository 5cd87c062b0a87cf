# An instance with nothing to serve panicked if it was given a start

Class 4. Fixed.

**Seen.** `solve --start` and `what-if --solve` ended as `failed`.

**Cause.** The search for a first tree divided by the number of terminals. With no start it had returned before that.

**Fix.** With no terminals it makes no rounds.

**Test.** `a_variant_may_have_nothing_to_serve` in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** None.
