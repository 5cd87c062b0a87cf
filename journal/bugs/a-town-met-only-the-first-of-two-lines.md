# A town beside a route was not joined to the cable that is built along it

Class 1. Fixed.

**Seen.** A town lay 20 m off a route of 80, and `--existing` had that same line. The plan paid 40 to dig what was there. With two routes along one road, the optimum was 63 or 47, by their order in the file.
A random test that shuffles the files found it, once in 2,000 maps.

**Cause.** A town that meets no line was joined to the nearest one alone, and a tie went to the first.

**Fix.** It is joined to every line that passes that spot, as a town on the spot would be (`join/meetings.rs`).

**Test.** `a_town_beside_lines_that_lie_on_one_another_is_joined_to_each`, in `crates/maps/tests/imports/joining.rs`.

**Cost.** None.
