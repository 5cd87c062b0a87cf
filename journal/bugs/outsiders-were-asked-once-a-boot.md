# A gateway believed a second restore on the answers that it got for the first

Class 2. Fixed. Found by the model check, as soon as it had outsiders.

**Seen.** Only in the model. A keeper is restored, and two gateways ask everybody for later epochs. One hands its place to another machine, which acknowledges a solution.
The keeper is restored again. The other gateway has heard everybody, so it seals the copy, and a client is shown no solution while its holder is well.

**Cause.** `Outsiders` kept who had answered for as long as the process ran. A real gateway must stay up from one restore to the next, miss a change of keepers, and be cut off with the copies.

**Fix.** Each new copy of a keeper's disk voids the answers so far (`Heard::hold_against`). A question has no number, so an answer that is on its way at that very moment may still count.

**Test.** `and_asks_them_again_if_it_is_restored_again` in `protocol/src/answers/model/properties.rs`. Without the fix it finds the above in 17 steps.

**Cost.** While a restored fleet's keepers start one by one, the roster is asked again after each.
