# `plan` drew an answer that broke its file's rule

Class 5. Fixed. Found by the design review, and by the outside test of rules.

**Seen.** An edited answer, or another solver's, broke a capacity, a longest route or protection. `check` refused it. `plan` wrote its bill, under a note that the rule was kept.

**Cause.** `plan`, `compare` and `what-if` asked the plain solver whether an answer fitted its file, and that knows no rule.

**Fix.** Only a `Passed` can be drawn, and [only the checker makes one](../one-gate.md). The refusal names the broken rule. An answer that says `infeasible` is held against the checker's reading too.

**Cost.** See that page.

**Test.** `an_answer_that_breaks_a_rule_is_neither_drawn_nor_compared` in the end-to-end `gate.rs`.
