# Four abandoned requests for a plan stopped all submissions

Class 4. Fixed.

**Seen.** After a reader had asked for one slow plan four times and hung up, another user's submission got no reply in 25 s.

**Cause.** Hanging up freed the lock on plans, while the writing went on. So each request took another of the four threads that submissions need.

**Fix.** The writing keeps the lock, and its result is kept for the next request. Plans take one thread at most.

**Test.** `abandoned_requests_for_a_slow_plan_hold_up_no_submission`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** Writing a plan still cannot be stopped, so other plans at that peer wait for a slow one. See [the open bug](plan-of-an-ordinary-file-outgrows-memory.md).
