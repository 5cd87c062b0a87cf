# A plan over HTTP was of an older tree, for good

Class 2. Fixed.

**Seen.** A job ended at 30316, and 40 s later the same peer's bill of it came to 30545. A peer whose page nobody had opened gave 503, so behind one address the page could get an older bill, or none. A running job's plan also kept its first lower bound. Found by the outside test of clients.

**Cause.** Plans were drawn from the readings of `/v1/watch`, which only that route renewed. The cache of plans did not go by the bound.

**Fix.** A plan, a comparison or a table of variants reads its job afresh, unless a recent reading says that it has ended, and [the peer has heard nothing new of it](a-stopped-jobs-plan-was-of-an-older-tree.md). Renewing only a reading that is due would leave a second in which one peer says optimal and another draws the tree before. The timeline takes a recent reading, or else reads. The bound is part of a plan's version.

**Test.** `test_a_plan_is_never_older_than_an_answer_that_was_told` in `tests/test_callers.py`, `test_the_bill_is_the_optimums_though_another_peer_draws_it` in `tests/test_page_forms.py`, and `a_plan_is_written_again_for_a_higher_bound` in `peer`.

**Cost.** One read at the keepers for each request for a running job's plan, which is refused without a quorum. A plan that is asked for again is drawn again if the bound has risen.
