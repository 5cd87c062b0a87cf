# A refused import left a user's cells in the peer's log

Class 5. Fixed. Found by the outside test of callers.

**Seen.** An import was asked about a column. The question, with the column's values, was then in the audit file and the log.

**Cause.** The audit log took each refusal's whole message. A request's child process that panicked also had its last words logged, which may quote a file.

**Fix.** A refusal that is about what was sent is logged by its kind alone. Of a panic only the place is logged.

**Cost.** An operator no longer sees why a file was refused. Its sender does.

**Test.** `no_log_quotes_a_refused_file`, end to end.
