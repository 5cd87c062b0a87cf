# A file that could not cross kept `submit` waiting

Class 4. Fixed. Found by the outside test of the fixes to load.

**Seen.** While another client submitted, a file that no second data centre could store was still unanswered after 760 s.

**Cause.** Each request could wait five minutes behind other files, and the client's requests overlap.

**Fix.** The five minutes are the job's at that peer, from its first submission.

**Test.** `a_repeated_submission_does_not_queue_afresh` in `crates/protocol/src/answers/register.rs`.

**Cost.** A submission that is repeated after those minutes has only the usual patience.
