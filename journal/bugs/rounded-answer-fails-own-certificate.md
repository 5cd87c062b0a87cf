# `check` and `--round auto` refused a file that `--round 3` had solved

Class 5. Fixed.

**Seen.** A path with 200 prizes below 1, of 16 decimals each, gave "cost overflow" from everything that reads a file with `auto`: `check`, Python, `--start PLAN`.

**Cause.** `coarser_than` starts from whole numbers, and adds the decimals that the tree in hand leaves room for. There the prizes are 0 and have no leaves. With decimals the leaves and their tolls appear, and that overflow was taken for final.

**Fix.** After such an overflow it steps back until the tree fits. Files that were read before get the same decimals as before, so stored jobs keep their meaning.

**Test.** `rounding_fits_prizes_that_get_their_leaves_only_with_decimals` in `steiner/src/format/tests.rs`.

**Cost.** Such a file's graph is built a few times more.
