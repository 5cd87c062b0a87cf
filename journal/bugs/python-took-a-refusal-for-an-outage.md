# Python took the refusal of a large file for an outage

Class 5. Fixed.

**Seen.** By the outside test of clients. A file that was too large for the fleet was sent again and again, and then raised `Unavailable` with an error of TLS.

**Cause.** The peer replies and hangs up in the middle of the body. The send raised, and the reply was never read.

**Fix.** The reply is read after a failed send too (`line.py`). One that is not JSON is a proxy's, and counts as an outage.

**Test.** `test_python_hears_why_a_file_is_refused_in_the_middle`, in `tests/test_lines.py`.

**Cost.** None.
