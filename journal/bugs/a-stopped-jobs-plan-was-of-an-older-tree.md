# A stopped job's plan was of an older tree, for 40 s

Class 2. Fixed.

**Seen.** By the outside test of the fixes for callers. A job was cancelled at 33392 while a peer with a better tree was paused. Once that peer was back, a watched peer answered 30322, and then drew the plan of 33392.

**Cause.** The shared reading of a stopped job was trusted until it was overdue.

**Fix.** A reading keeps the mark of the peer's own verdict from just before it was read. It serves a plan only while that mark stands, and is otherwise due at once. Every read merges into that verdict, and asking for it costs no message.

**Tried.** Reading stopped jobs afresh for each plan. 50 watchers then cost 115 messages a second, against 25 for one. They now cost 27.

**Test.** `test_a_stopped_jobs_plan_follows_a_better_tree_at_once` in `tests/test_callers.py`, and `a_stopped_job_is_read_again_once_this_peer_has_heard_of_a_better_tree` in `peer`.

**Cost.** One more question to the protocol's thread for each read and each plan. Another peer, which has yet to hear of the better tree, still draws the old one until it does, for 40 s at most.
