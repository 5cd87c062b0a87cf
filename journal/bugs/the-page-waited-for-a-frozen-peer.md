# The page waited up to an hour for a frozen peer

Class 5. Fixed. Found by the outside test of clients.

**Seen.** Behind one address, one request that reached a frozen peer left every job with no map or bill. One for a download left its button disabled.

**Cause.** A long request was given 10 or 60 minutes of silence, and was never sent again.

**Fix.** It is raced after 20 s of silence, and the time that its body may take, and then ever more seldom. Only a rival's success counts.

**Test.** `test_a_request_that_reaches_a_frozen_peer_is_raced` in `tests/test_page_lines.py`.

**Cost.** A peer that works for over 20 s on a plan or an import may be asked for it a second time meanwhile.
