# Through a tunnel, Python sent a file to peer after peer while the first copy was on its way

Class 5. Fixed.

**Seen.** By the outside test of the clients' fixes. No release had it. At 1 Mbit/s a file of 2 MB took 49 s and 5.8 MB. With 0.4 it took 19 s.

**Cause.** A tunnel takes megabytes at once, and the call then seems quiet. The time before a race had gone from ten seconds a megabyte to one.

**Fix.** The first 8 MB, which buffers may hold, get ten seconds each again (`fleet.py`).

**Test.** `test_python_does_not_race_a_file_that_is_still_in_a_tunnel`, in `tests/test_lines.py`.

**Cost.** Behind one address, an upload to a peer that freezes is sent again up to 80 s later.
