# Bugs found by the fault tests

| Bug | Found by | Fix |
|---|---|---|
| A cut-off site that solved a small job within the request's 3 s answered the *submission* with `awaiting_second_site`. That acknowledged a job that only one site had stored | lab: `three-way-partition`, `broken-links` and `lone-survivor`, on their first runs, through the side jobs (history: `two_sites`); and an end-to-end test with a full disk | A submitter that times out is told `unavailable` |
| A test was wrong: the checker took every synthetic tree's optimum to be 1,000,000. With `improvements` that floor is reached only by luck, so a slow run that ended at 1,000,020 was called wrong, and such a tree could not have shown a lost optimum either | lab: `tessera-900-short`, seed 2388821851, on an overloaded machine | Only a planted optimum counts as known, and each fault scenario now runs a planted tree beside the other |
