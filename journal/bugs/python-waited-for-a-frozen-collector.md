# Behind one address, Python waited ten minutes for a peer that froze while it collected a certificate

Class 4. Fixed.

**Seen.** By the outside test of the clients' fixes. No release had it. After 90 s there was no certificate, and 0.4 had it in 13 s.

**Cause.** Later questions stay on the first one's connection, and are not raced. Their probes reached the other peers, so the frozen one seemed alive.

**Fix.** A later call on a connection has 10 s to begin its reply (`line.py`). Then the collection starts again, within the caller's patience.

**Test.** `test_python_leaves_a_collector_that_freezes_behind_one_address`, in `tests/test_lines.py`.

**Cost.** None.
