# Behind one address, a command stays with a peer that is cut off

Class 5. Fixed. Found by the outside test of clients.

**Seen.** `result` exited with 4 after all its patience, though two of the three peers had a quorum.

**Cause.** The connection that brought a 503 was kept, and each retry took it again.

**Fix.** Such a connection is closed.

**Test.** `test_the_command_leaves_a_peer_that_is_cut_off` in `tests/test_one_address.py`.

**Cost.** A handshake for each retry.
