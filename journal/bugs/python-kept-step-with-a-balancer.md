# Python kept step with a balancer

Class 5. Fixed. Found by the outside test of the clients' fixes.

**Seen.** Behind an address that takes two peers in turn, every try reached the one that was cut off.

**Cause.** Its refusal takes 3 s, and the probe that is sent meanwhile took the healthy peer's turn.

**Fix.** After every second failed round, one more connection is made, and closed.

**Test.** `test_pythons_probes_do_not_take_every_turn_of_the_healthy_peer` in `tests/test_one_address.py`.

**Cost.** Up to half a second for every two rounds that fail.
