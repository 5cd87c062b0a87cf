# On a file from an earlier build, a tariff that changed nothing "costs 56.05 less, and that is proved"

Class 1. Fixed.

**Seen.** The instance had a reach, and was imported before [drops served their neighbours](a-neighbours-drop-serves-nobody.md). Also, a comment among the edges of a new file counted as an edit by hand.

**Cause.** A new tariff, reach or site runs the import again, by the present rules. Nothing checked that those had made the original.

**Fix.** A file with no `#stamp` is first imported again unchanged (`variant/origin.rs`). If that gives another graph, the variant is still made, with a warning, and its difference from the original is unproved.
Differences among such variants are proved. The stamp passes over comments.

**Test.** `no_difference_is_proved_from_a_file_whose_drops_were_found_by_other_rules` in `crates/maps/tests/imports/variants.rs`.

**Cost.** A variant of such a file takes two imports. Plans have a new fact, `new_rules`.

**Tried.** Refusing such a file. That hit three in ten random ones, and the variant's own optimum is true.
