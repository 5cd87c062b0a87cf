# Behind one address, the page's cost went back

Class 2. Fixed. Found by the outside test of clients.

**Seen.** The page showed 250,856 and then 256,692.

**Cause.** It showed each overview as it came, and each peer's is behind by another amount.

**Fix.** It keeps each job's latest answer. Only a recovery, or the peer that gave it, takes that back. A reload, or another caller of `/v1/watch`, may still see an older one.

**Test.** `test_a_peer_that_is_behind_takes_nothing_back` in `tests/test_page_lines.py`.

**Cost.** None.
