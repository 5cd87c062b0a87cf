# One line end changed the cost of an old file, and nothing said why

Class 5. Fixed.

**Seen.** A file that 0.2's Python wrote costs 50. After an editor had ended its last line it cost 150, with no note.

**Cause.** [Tolls now count only in files with the marks of 0.2](toll-comment-changes-cost.md), and the missing line end is one. Only tolls that counted had a note.

**Fix.** An answer also says when lines that look like tolls were read as comments (`Tolls::note`).

**Test.** `a_toll_counts_only_in_a_file_that_the_last_release_wrote` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** None.
