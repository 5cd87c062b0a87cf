# A second short outage ended an upload

Class 5. Fixed. Found by the outside test of callers.

**Seen.** `submit` of 20 MB exited with 4 at the second outage of one second.

**Cause.** Patience ran from the first failed round, and an upload never counted as progress.

**Fix.** A try that began further on than any before at its peer renews the patience when it ends. In Python the download of a job's file goes on where it stopped too.

**Cost.** None. Python still sends a broken upload again whole, since its standard library has no BLAKE3.

**Test.** `tests/test_outages.py`.
