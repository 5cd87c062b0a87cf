# The page's short requests waited two minutes on a frozen peer

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** With one of five peers frozen behind one address, a new job was still being sent after 75 s, and a curve stood still for 100 s.

**Cause.** Only requests that may take over 120 s were raced. A ticket, or the wait for a curve's solve, was not.

**Fix.** Every request is raced after 20 s of silence, unless it gives up sooner. All can be repeated. A curve waits 15 s at a time, so that it is not raced needlessly.

**Test.** `test_a_short_request_that_reaches_a_frozen_peer_is_raced_too` in `tests/test_page_lines.py`.

**Cost.** None.
