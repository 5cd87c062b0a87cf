# Which limits stood in for bugs

**Problem.** The manual of 0.4 had 27 limits that 0.3's had not, and made 15 promises less strongly than the brief or an earlier release did.
A limit can be a bug with a note on it. So each was held against today's manual and index of bugs. This was a reading, and no new test.

**The rule.** A limit stays if the input lacks what a better answer needs, if it follows from an unanswered request or a lost machine, if it is a miss of speed,
or if it is a choice with its step in the changelog. Any other is a bug, and has a page.

## Limits that were bugs

| In 0.4 | Today |
|---|---|
| Two peers pass a light job to and fro | [Fixed](bugs/two-peers-swap-a-lighter-job.md), and out of the manual |
| A presolve saves nothing past 256 MiB, and an LP starts afresh after a death | [Both are saved](saved-roots.md). [One step](bugs/one-long-step-begins-again.md) may still begin again |
| The system ends a solve that runs out of memory | [It stops with its tree and bound](memory.md) |
| Throughput need not come back in presolve | Out of promise 5 |
| An unknown status counts as built | Refused, unless [the heading is unknown too](bugs/a-status-in-an-unknown-language-is-built.md) |
| Fees are paid again unless an earlier plan is given whole | Cables without their sites are refused where a fee depends on them |
| A keeper that has just restarted makes no bare majority | Only [after a reboot](bugs/a-rebooted-keeper-makes-no-bare-majority.md) |
| One snapshot and a stranger at a moved address take an answer back | It takes [two snapshots](bugs/two-snapshots-take-an-answer-back.md) |

These weaker promises are still bugs, each with an expected failure: [a lone survivor](bugs/one-survivor-may-lack-a-new-job.md), [`recover`](bugs/recover-beside-a-living-part.md),
[an old file of one site](bugs/an-old-file-makes-a-fleet-of-one-site.md), [starved peers](bugs/starved-peers-refuse-for-too-long.md), [one blow](bugs/a-blow-takes-most-keepers.md),
[uneven sites](bugs/uneven-sites-outweigh-a-majority.md) and [a cut-off peer's forgotten job](bugs/a-cut-off-peer-shows-a-forgotten-job.md).

## Limits that stay

| Why | Limits |
|---|---|
| Copying takes time, whatever the code | A file is in fewer sites after a loss. No fixed wait between two wipes is safe |
| A request with no reply may have taken effect | A file that has arrived may become a job after the form is closed |
| The file does not say | A Shapefile's cut tags. Where an OSMnx edge's bridge lies. What the phases before a plan of 0.3 dug |
| It is refused, with its cause | The sizes of a file and of what presolve leaves. A gnomonic system on an ellipsoid, another authority's code, a KML's link. `--per-premise` with another change |
| It claims no more than is proved | The order of phases. A `feasible` plan for a coverage or a budget |
| A choice | The upgrade by restart, and the work that it repeats. Priorities within one user's share. A plan's columns. Another optimum from a later import. WebGL. Gauges that only gateways count. `may-wipe` reserves nothing. Free forced cable that serves nobody is not drawn |
| Speed | Variants, regions, and the misses in the benchmarks |
