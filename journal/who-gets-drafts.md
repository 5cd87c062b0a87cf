# Who gets drafts

**The problem.** [On separate machines](runs/eight-core-machines.md) six to nine times the quarter's packed files crossed between the sites, where the target is three.

## Counting by kind

Four cores cannot solve a quarter at a fleet's pace. So each map was solved once, and all that its presolve handed out was recorded with its time: trees, bounds, drafts and the plan.
Real peers behind shaped links then played those **tapes** back, 1.5 times as fast, and logged every message. Tasks are not on the tapes, and no peer died.

| MB between sites, on six peers | Before, three runs | After, four runs |
|---|---|---|
| Files, of 47 MB | 95 | 95 |
| Drafts and plans | 121 to 135 | 36, 39, 58, 115 |
| Trees for the keepers | 10 to 12 | 6 to 7 |
| **All** | **230 to 246** | **142, 146, 167, 222** |

Those runs filled the four cores. Starved peers were taken for dead and presolves moved, and each move fetches a draft: the worst run began 52 presolves for 40 jobs.
With the keepers' parsing replaced by a sleep, 122 MB crossed on nine peers and 124 on fifteen, which is **2.6 times the files**, and 157 on six.

The quarter's 40 presolves make **84 MB of drafts**, up to 17 MB each, beside 2.3 MB of trees and 2.2 MB of final plans. Every peer fetched every draft, and with no death only a standby reads one.

## The options

| | |
|---|---|
| Compress them | zstd makes 54 MB of the 84. That still misses the target, and takes the planner about as long as it saves within a site. Not built |
| No draft leaves its site | A lost site, or one survivor, would begin again |
| Decline them, as a peer with no memory does | It forgets who has the draft, and counts as having it |
| **Put them off** | Kept. The offer and its sources are remembered, so a peer that gets the presolve fetches at once. Nothing else waits for it: no rescue, and no `/readyz` |

| Takes a draft of over 256 KiB | When |
|---|---|
| The planner's successor, and the standby | At once |
| The gateways of the planner's site, and its relays if it has leaves | At once |
| Gateways abroad | 5 s after their last, and a second more for each MiB, up to 30 s. At once if the planner's site has no two peers that could hold it, or no planner is known |
| All others | Every 30 s |

## What it costs

Simulated: a presolve of 60 s with a draft of 2 MiB every 2 s, and a fault after 45 (`sim/src/tests/drafting.rs`, one seed each).

| Dies | Seconds lost |
|---|---|
| The planner, in a site of one or two | 0.5 to 1 |
| The planner and its standby, in a site of 7 or 20 | 2 |
| Its whole site | 14.5 |
| All but one peer abroad, which is no gateway | 29.5 |

The last two include the wait for leases and roles, and were not run before the change. A presolve that moves to another site now waits for its draft to cross: 3 s for the largest.
The random campaign's drafts have twelve bytes, so it never puts one off. With the threshold lowered to four bytes, 1,000 runs broke no promise.

Neighbours' catalogs differ while a draft is put off, so they compare them at every beat. That renews the offer, and takes 0.5 to 1.4 MB between the sites in a quarter.

## Trees

In a site of up to 16 peers each tree crossed once for each keeper, so up to five times. Now one keeper of a site passes it to the others, as gateways do in large sites. If that one is dead
and the third site is away too, the others get the tree after 2.5 s.
