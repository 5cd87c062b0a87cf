# `recover` founded a new fleet beside the one survivor, which had missed a revocation

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** The only disk left had been down during a machine's revocation. `recover`, 2 s after its start, succeeded. Every list was then refused until it was run again.

**Cause.** Nobody hears a late peer, and it looks for a quorum for some seconds before it keeps all.

**Fix.** A recovery waits while its peer turns another's messages away, for 12 s at most. A survivor that has not called that peer by then is like one that starts later, and [is alerted on](no-alert-while-a-rival-stopped-every-list.md).

**Test.** `a_recovery_waits_for_a_survivor_that_has_missed_a_revocation` in the end-to-end `recovering.rs`.

**Cost.** Beside a peer with other keys or another release, a recovery can take 12 s longer.
