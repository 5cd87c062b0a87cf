# A name that looks like an id is not found

Class 5. Open.

**Seen.** A job whose name is 32 hexadecimal digits can be asked for only by its id. Found by the outside test of clients.

**Cause.** `Session::find` takes such a word for an id, and asks for no list.

**Fix.** None yet. An id must work without a quorum and cost no list, so the name should be tried only after the id has failed.

**Test.** `test_a_name_may_look_like_an_id` in `tests/test_callers.py`, an expected failure.
