# `check` called a fleet's own rounded answer wrong

Class 5. Fixed.

**Seen.** After the proofs were lost and made again, `check` rejected 11 of 21 answers whose tree was not the one that is optimal after rounding.

**Cause.** Such an answer costs no more than *some* tree that is optimal after rounding. `check` held it against the certificate's, which may be another that ties and is cheaper in the file's own numbers.

**Fix.** The answer names that tree, in `rounded.tree`. `check` prices it, sees that it meets the certificate's optimum, and holds the answer against it. Any sound certificate then passes, whoever made it and whenever.

**Test.** `a_rounded_answer_passes_with_a_certificate_that_is_about_another_tree` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** Those answers list a second tree. One from an earlier build is still held against the certificate's.

**Tried.** Putting the verdict's tree into the certificate is not enough: two peers may each hold another tree that ties, and a restored or resumed job a third.
