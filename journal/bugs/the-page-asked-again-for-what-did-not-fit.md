# The page kept asking for what did not fit in memory

Class 4. Fixed. Found by the outside test of the page.

**Seen.** A tab on a country's variant asked for its comparison every 30 s, and kept a core of the peer busy.

**Cause.** Whatever was `unavailable` was tried again at the next poll.

**Fix.** After a refusal for memory it rests a minute, and four times as long after each further one.

**Test.** `test_what_was_refused_for_memory_is_not_asked_for_at_each_poll`, in `tests/test_page_details.py`. It tries the page's follower alone, and no real country.

**Cost.** A comparison may come a minute after the memory is free.
