# A name that looks like an id is not found

Class 5. Fixed.

**Seen.** A job whose name is 32 hexadecimal digits can be asked for only by its id. Found by the outside test of clients.

**Cause.** `Session::find` takes such a word for an id, and asks for no list.

**Fix.** Such a word is tried as an id, with no quorum. If no peer knows that, and the list has a job of that name and none of that id, it is a name.

**Cost.** One more request for an id that this user has seen no answer of, and up to 4 s more if the peers are silent or lack a quorum.

**Test.** `test_a_name_may_look_like_an_id` in `tests/test_callers.py`.
