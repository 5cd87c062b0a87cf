# A torn line of the audit log spoilt the first after a restart

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** The log's disk filled within a line, and the peer was restarted with room. Its next line, which said who had begun a deletion, was joined to the torn one and was no JSON.

**Cause.** Only the process that tore a line knew of it.

**Fix.** A peer looks at the last byte of its audit log and its trace as it opens them. If that ends no line, it logs the loss and begins a new one (`peer/trace.rs`).

**Test.** `a_torn_line_of_the_audit_log_spoils_none_after_a_restart` in the end-to-end `access.rs`.

**Cost.** None. A file that the peer may write but not read is taken for whole.
