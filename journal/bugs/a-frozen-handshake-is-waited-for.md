# Behind one address, a frozen peer's handshake is waited for

Class 5. Fixed. Found by the outside test of clients.

**Seen.** With one of three peers frozen, `curve` took over 20 s longer through one address than with a list.

**Cause.** A request whose handshake stood still passed for one that a peer was working on, since other peers answered the probes.

**Fix.** Another handshake begins after 2 s, 6 s and so on, and the first to end is used. A timeout would have failed on slow lines, and a second request would have sent a file twice.

**Test.** `test_a_handshake_that_stands_still_is_not_waited_for` in `tests/test_one_address.py`.

**Cost.** A line with seconds of delay carries a few more handshakes.
