# Where names live, and which routes to propose

## Names ride in the instance's comments

A plan needs its towns' names at whichever peer is asked, long after the submitter has gone.

| Option | Verdict |
|---|---|
| A second file beside the instance | Lost on submission, unless the protocol learns to store two files |
| A new section in the SteinLib file | Our parser refuses unknown sections on purpose, since one might change the problem |
| `#map` comment lines of JSON | Chosen. Neither the solver nor the protocol changed, and JSON escapes any name |

Only the last was built. No other solver was tried on such a file.

## Proposed routes

The Delaunay triangulation holds the shortest network that branches only at towns. It is taken in a stereographic
projection, which keeps circles, so it also works across the date line. A test compares it with all pairs.

With every town served that is a mere spanning tree. Cable is saved by branching between towns, so `--junctions`
adds each triangle's Fermat point. Richer networks were tried in a throwaway script, on Germany's 6,000 towns in a flat
projection. Times are one thread of a loaded machine.

| Candidates | Vertices | Edges | Optimum, km | Seconds |
|---|---|---|---|---|
| One round of Fermat points | 17,037 | 51,088 | 29,958.4 | 0.5 |
| and links between adjacent ones | 17,037 | 66,584 | 29,956.2 | 0.5 |
| and all points triangulated again | 17,037 | 71,476 | 29,956.0 | 0.5 |
| Two rounds | 49,042 | 167,506 | 29,942.8 | 1.5 |
| and links between adjacent ones | 49,042 | 213,139 | 29,941.7 | 1.8 |

Two rounds were chosen: 15 km of cable for a second. On the sphere, the real command gives 31,011.5 km with no
junctions, 30,001.1 with one round and 29,988.0 with two. Junctions are off by default, since they are places that the
planner never named.

## The demo

We expected a real map to keep a fleet busy for long enough to kill a peer at leisure. It does not: presolve proves
this one in under two seconds, on one peer, with no branching. So the demo kills that very peer, the moment that the
job is acknowledged, and prints the job's status to show that it had not ended. Most of its 5 s is the wait for another
peer to take the presolve over. It shows a rescue, not a divided search; for that, pass it a file from
`gridwise generate --cores 2`.
