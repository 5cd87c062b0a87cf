# Behind one address, the page stayed with a peer that was cut off

Class 5. Fixed. Found by the outside test of clients.

**Seen.** The address led every new connection to a sound peer. After a minute the page still said that its peer was cut off, and showed no job.

**Cause.** A browser keeps its connection for as long as it is answered, and a page cannot ask for another.

**Fix.** A peer that is out of touch ends a connection after each refusal. So does one whose overview names an obstacle, or a job in doubt.

**Test.** `test_the_page_leaves_a_peer_that_is_cut_off` in `tests/test_one_address.py`.

**Cost.** A handshake for each such request. Other replies keep their connection, since a certificate is collected and fetched on one.
