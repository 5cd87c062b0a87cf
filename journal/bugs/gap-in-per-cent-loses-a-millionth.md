# `--gap 0.7%` asked for 0.6999%

Class 5. Fixed.

**Seen.** Once [gaps were rounded down](gap-is-rounded-up.md), many that were given in per cent lost a millionth. A job at exactly its gap ran on.

**Cause.** In floating point, 0.7 / 100 is just below 0.007.

**Fix.** The point is moved in the text, before the number is rounded (`share` in `cli/src/input.rs`).

**Test.** `a_gap_in_per_cent_loses_no_millionth` there.

**Cost.** None.
