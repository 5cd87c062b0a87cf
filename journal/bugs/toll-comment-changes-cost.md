# A comment changed the costs, and `check` certified that

Class 1. Fixed.

**Seen.** Below the comment `#toll 1 100`, a path of 120 and 30 was `optimal` at 50. `check --certificate` passed that answer, and called the true one wrong.

**Cause.** Release 0.2 wrote such comments, and the solver's reader honoured them in every plain file. `check` added the solver's tolls back before it asked the checker, whose own reading never saw the difference.

**Fix.** Tolls count only in a file with the marks of 0.2's `import` or of its Python package, which wrote them too ([the rules](../../docs/reference/format.md)), and the answer has a note. `check` now takes no number from the solver's reader: `proof/src/answer.rs` judges the tree, its cost and its bound by `prices.rs` and `tolls.rs`, the checker's own exact reading.

**Test.** `a_toll_counts_only_in_a_file_that_the_last_release_wrote` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** `check` reads the file once more, or twice with a certificate. A job that an earlier build accepted with such a comment [keeps its costs](upgrade-reads-old-jobs-otherwise.md).

**Tried.** Going by `#map` lines alone would have changed the cost of jobs from 0.2's Python, whose files have none.
