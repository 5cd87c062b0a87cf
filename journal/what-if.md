# What if

**Problem.** The first question about a plan is "why this route?", and the next is "what if the tariff were lower?". Each variant meant editing
the files and choosing them all again.

## Where a variant comes from

A ban is an edit of the graph. But a new reach, site or tariff changes the drops, so the import has to run again.

| | For | Against |
|---|---|---|
| Remember the files: their paths beside the instance, and their contents in the browser | Any change, with no new code in the import | Works only for the person and the machine that made the job. Not built |
| Put the files in the instance | The same, anywhere | Megabytes more to cross the slow links with every job. Not built |
| Scale the edges' costs, and leave it at that | Simple | No reach and no new site. Costs that are rounded twice differ from an import's. Not built |
| **Rebuild the streets from the instance** | Any job, from any peer, and one mechanism for the command, the page and Python | A road that was forbidden is not there |

The instance already held every usable road with its course and attributes, and every site. One more line, the *recipe*, has the rules, the tariffs, the areas,
the rivers, and how the edges make up the streets. Files with drops grew by 3 to 4% for Aachen and Lauf, and by 19% for Andorra.

A proved difference is worth nothing if the rebuilding itself moves the cost. It does not. On three cities, a file with drops that was given a reach of 50 m has the
very same edge costs as one imported with that reach. That takes 0.4 to 0.7 s. `tests/imports/variants.rs` holds each kind of change against a fresh import.

## How a route is forced

| | |
|---|---|
| A new kind of line in the file | The solver and the checker would both have to learn it. Not built |
| Contract the edge | The answer's other edges would then name the wrong end. Not built |
| A terminal in the middle of it | Wrong: the tree may reach that from one side only |
| **Make it free, make its ends terminals, and hang its cost on a new terminal** | Some best tree has a free edge between two terminals, and every tree pays for the new one. It also holds where forced routes form a ring |

On about 1,000 random files with roots, prizes, groups, parallel edges and zero costs, the optimum, the bill and the warning of a cut all agreed with a brute force.

Along roads an edge is only the few metres between two taps. A ban takes out just that, since banning a whole street would strand its houses. But forcing just
that would only lay a stub up to it, so a road is forced from junction to junction.

## How long it takes

A variant starts from the old plan, but its bound is proved afresh, and that is most of the work. These are CPU seconds on one thread of a busy machine, for
three random cables banned in each. Writing the variant took another 0.2 to 0.9 s.

| | The original | Its variants |
|---|---|---|
| Aachen, drops | 23.4 | 18.2, 22.4, 21.2 |
| Andorra, drops | 6.1 | 4.4, 2.5, 4.7 |
| Andorra, revenue | 8.1 | 3.8, 6.4, 5.9 |
| Andorra, reach 50 m | 21.8 | 5.5, 5.5, 26.3 |
| Lauf, drops | 16.9 | 12.7, 12.3, 15.9 |
| Lauf, reach 30 m | 6.6 | 6.1, 9.6, 9.9 |

So 15 of 18 were quicker, as a rule by a fifth. Andorra's reach takes about 5 s or over 20, as the root happens to end. With a build from minutes before,
its original took 3.8 s and a variant 20.9, and only 11 of the 18 were quicker. To be surely quicker, the old proof would have to be kept for every region that the
change does not touch. That has not been tried.

## Imports on a peer

Imports and variants shared four background threads with the parsing of submissions. With four large imports running, a submission of two vertices took 16.7 s.
They now have a queue of their own, and it takes 0.07 s. An import also asks at each road and site whether its client is still there.
