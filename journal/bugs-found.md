# Bugs found by the fault tests

| Bug | Found by | Fix |
|---|---|---|
| A cut-off site that solved a small job within the request's 3 s answered the *submission* with `awaiting_second_site`. That acknowledged a job that only one site had stored | lab: `three-way-partition`, `broken-links` and `lone-survivor`, on their first runs, through the side jobs (history: `two_sites`); and an end-to-end test with a full disk | A submitter that times out is told `unavailable` |
| A test was wrong: the checker took every synthetic tree's optimum to be 1,000,000. With `improvements` that floor is reached only by luck, so a slow run that ended at 1,000,020 was called wrong, and such a tree could not have shown a lost optimum either | lab: `tessera-900-short`, seed 2388821851, on an overloaded machine | Only a planted optimum counts as known, and each fault scenario now runs a planted tree beside the other |
| A gateway that woke from a pause saw every lease as expired, and at once rescued the whole fleet's work, up to 62 subtrees. It cost time, not answers | lab: `random-kills`, whose `recovery_seconds_max` was 22 and 24 s, since these rescues named peers long dead | After a gap of half a lease, a gateway watches for a whole lease before it rescues |
| A test was wrong: it sent SIGTERM a millisecond after starting a peer, before any program can catch it, and demanded a clean exit | lab: `random-kills`, seed 472160180 | `stop` waits until the peer answers `/healthz`, and then demands the same |
