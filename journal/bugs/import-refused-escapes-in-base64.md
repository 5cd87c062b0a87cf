# An import refused escapes in base64

Class 5. Fixed.

**Seen.** Valid JSON with `\/` in a file's base64 got 400. Found by the outside test of clients.

**Cause.** The field was read as a borrowed string, which one with an escape cannot be.

**Fix.** It is copied if it has one.

**Test.** `test_base64_may_have_escapes` in `tests/test_callers.py`.

**Cost.** None.
