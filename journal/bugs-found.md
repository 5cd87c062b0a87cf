# Bugs found by the fault tests

| Bug | Found by | Fix |
|---|---|---|
| A cut-off site that solved a small job within the request's 3 s answered the *submission* with `awaiting_second_site`. That acknowledged a job that only one site had stored | lab: `three-way-partition`, `broken-links` and `lone-survivor`, on their first runs, through the side jobs; history: `two_sites` | A submitter that times out is told `unavailable` |
