# Clients timed a whole call, so a slow line or a large job never got its answer

Class 4. Fixed.

**Seen.** By the outside test of clients. `result` hung up after 8 s on an answer that was arriving at 4 Mbit/s, and on a peer that was reading a file of 29 million edges.
Python waited ten seconds for each megabyte of an upload to a frozen peer. And 40 uploads at once shared 2 Mbit/s so thinly that peers ended them as too slow.

**Cause.** The command gave each call one deadline. Python made such a deadline the timeout of each read.

**Fix.** Both time silence (`api/src/race.rs`, Python's `line.py` and `peers.py`). A peer is given up on once neither the call nor a probe of `/healthz` has moved for 5 s.
A probe may reach another peer behind the same address, so a quiet call is also raced, after 8 s and then ever more seldom, and ends after ten minutes. No peer that is sending is raced. Once a peer has called an upload too slow, the command sends two at a time.

**Tried.** Four bodies in transit at once, always. The sockets' buffers took each file whole, so 17 of 40 still failed.

**Test.** `tests/test_lines.py`.

**Cost.** A peer that answers probes but never the call, and is the only one named, keeps a client for ten minutes and more.
