# A long download that breaks off is not tried again

Class 5. Fixed. Found by the outside test of clients.

**Seen.** A peer died 13 s into an answer on a slow line, and `result` exited with 4. After 3 s it went on to the next peer.

**Cause.** Patience ran from the call's start.

**Fix.** It runs from when the first round of requests last moved. Later rounds do not renew it, so a reply that always breaks off still ends the call.

**Test.** `test_the_time_of_a_download_is_no_outage` in `tests/test_one_address.py`.

**Cost.** A command gives up on a fleet without a quorum about 3 s later.
