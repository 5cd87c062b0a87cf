# A start that was a plan of the file was matched by place, and began dearer

Class 5. Fixed. Found by the outside tests of rules and of callers.

**Seen.** An answer of 150,240 started the same map in pieces at 175,300. A variant that only lowered a price started up to 12% above the old optimum, with a longest route or rings.

**Cause.** Unless it named the very file, a tree was drawn and then traced. A drawing has other free edges than its answer. The tracing also hung every site that would pay, whatever the rule.

**Fix.** An answer that the checker passes for the file is taken as it is. Otherwise it is carried over edge for edge, by its vertices' places (`plan/carried.rs`). A plan's file is taken by the numbers that it lists, if those are the cables that it digs. Only what is left is traced, and under a rule that hangs only the sites that the plan served.

**Cost.** `what-if` no longer draws the old plan for its start. With a longest route it reads its variant once more.

**Test.** `a_lower_price_starts_at_no_more_than_the_old_plan` in `crates/maps/tests/imports/starts.rs`.
