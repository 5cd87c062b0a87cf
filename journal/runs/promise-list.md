# What was promised at cc5add4

A reviewer who wrote none of the code listed all that the requirements and the documents promised at that commit. The list is frozen, so that a promise cannot be
kept by rewording it. [The checks](promise-checks.md) and the pages of the bugs cite it by number. [docs/reference/promises.md](../../docs/reference/promises.md) is what holds today.

**A broken promise is a bug, even if it is a known issue or a stated limit.** Where the documents promised less than was required, or less than release 0.2 (9f46713) did, the list has the stronger promise.

Of the sources, *required* is what the users asked for, *rule N* is in `ARCHITECTURE.md`, *0.2* is that release's `docs/reference/promises.md`, and any other name is that page of `docs/`, or the README or SECURITY.
A job or a solution is **acknowledged** once any peer has shown it to any client.

## Above all

| | Promise | Source |
|---|---|---|
| P1 | Killing, pausing, cutting off or restarting a peer may cost time, never a right answer | required, promises |
| P2 | A peer that comes back with an old or empty disk catches up before it votes or answers. *Weaker at cc5add4:* an old disk may mislead while every holder of the newer answer is out of reach for 5 s | required, rule 7, promises 4 |
| P3 | What was confirmed as saved is never lost: every acknowledged job, tree and end survives any crash, a blackout, a power cut and the loss of a whole site | required, promises 4, rule 8 |

## Answers

| | Promise | Source |
|---|---|---|
| P4 | A final answer is the proven optimum, and matches brute force. `infeasible` means that there is no tree | required, promises 1 |
| P5 | Every solution shown is a tree of the file's own edges, serves all that it must, and costs exactly what it says, with prizes, groups and exchanges too | required, promises 1, format |
| P6 | Every `lower_bound` is at most the optimum, and equals the cost in an `optimal` answer. `gap` is `(cost - lower_bound) / cost` | promises 1, api, rule 6 |
| P7 | No answer, from the first, costs more than the tree that the job was started from | promises 1, api |
| P8 | Costs are exact, decimals included. After `round`, the bounds hold for the file's own costs, the answer says `rounded`, and it is `optimal` only if they meet | promises 1, costs, rule 12 |

## The search

| | Promise | Source |
|---|---|---|
| P9 | No subtree is lost: if one peer survives, every search ends. No particular peer is needed, and after a blackout jobs go on from the disks. *Weaker at cc5add4:* that peer must hold the job, which may be on only two disks at first | required, promises 2, rule 10 |
| P10 | A lone site finishes, and refuses with `awaiting_second_site`. With any peer in another site, `without_quorum` gives the answer, and `recover` gives it to all | promises 2, operating |
| P11 | No job finishes early. `optimal` and `infeasible` come only once the whole tree is finished, whatever the silence, idleness or partition | required, promises 3, rule 5 |
| P12 | A job stops unproved only if a client cancelled it, its `time_limit` has passed, or its bounds are within its `gap`. It is `failed` only if no peer is left that might do its work | promises 3, rules 11 and 14 |
| P13 | A job does stop at its `time_limit` or `gap` | promises, api |
| P14 | Within 60 s of each crash or restart, the work per second of each live worker is back to 90%. A restarted peer counts from its start. *Weaker at cc5add4:* on graphs it is "shown only for small fleets", and presolve is not measured | required, promises 5 |
| P15 | An easy job never waits behind a hard one: only for one step of a presolve, or for 1 s | promises |

## What clients are told

| | Promise | Source |
|---|---|---|
| P16 | A job, a solution or an end is shown only once it is fsynced in two sites. A full or hung disk acknowledges nothing | required, promises 4, rule 8 |
| P17 | A client that sends `seen` is never told a worse cost, whatever has happened | promises 4 |
| P18 | The best solution never gets worse: once any client was told a cost, no later call at any peer is told a worse one or none. Nor does a `rounded.cost` get worse. *Weaker at cc5add4:* as P2 | required, promises 4, rule 9, costs |
| P19 | The gap never grows: no later call is told a lower bound below one that was shown, and a resumed job starts from it. Not while a peer of 0.2 is alive, or for 10 s after | promises 4 |
| P20 | The keepers follow the fleet. Peers may join, move, die or be replaced, all of them in the end, and a hung disk counts as a death. With a few seconds of calm after the loss of one machine, 15 s after a larger step, and no step that takes half of the keepers' weight, a job is readable within 15 s. *Weaker at cc5add4:* larger steps need 25 s; and "later than 25 s" with hung disks or unreachable peers; and over 15 s on saturated disks or after a large fleet has moved | 0.2, promises 4, operating |
| P21 | No operator is needed after such steps. Nor is one while most machines are well: with up to five in a site and sites of one size, any majority that spans two sites, even if some of it has just returned from an absence of up to 12 s. *Weaker at cc5add4:* the README says that this "does not hold yet" | promises 4, README |
| P22 | An ended job stays ended, even when an old disk returns. A stopped one may become `optimal`, and never the reverse. Cancelling leaves an ended job as it is. *Weaker at cc5add4:* as P2 | promises, api, rule 7 |
| P23 | A retried submission is one job, at any peer, given the same ticket, parameters and body. A new ticket makes a new job | promises, api |
| P24 | `resume` makes one successor, however often and wherever it is asked. It has the file, the name and the owner, never shows a worse tree than the stopped job had, and goes on from its progress. A job that runs or is proved is returned as it is | promises, api |
| P25 | Any peer will do. A valid request gets an answer or 503 `unavailable`, never "no such job". A job that shows a tree is not `queued`. `without_quorum` is given only if asked for, and only for a proved answer | promises, api, rule 9 |
| P26 | A read with `wait` (60 s at most) returns the moment that its job ends, or after that long | api |
| P27 | A change of priority (-8 to 8) is on its peer's disk by the reply, and reaches every peer. Rival changes converge | promises, api |
| P28 | `forget` deletes an ended job from every peer, even those that are down, and no old disk brings it back. That costs its successor nothing. *Weaker at cc5add4:* a peer that has yet to hear of it still shows its final answer | operating, promises |
| P29 | A job's file is downloaded as it was submitted | promises |
| P30 | An export comes back with its tree, name and owner, under a new id. It is `optimal` only once it is proved again, or names who vouched for it | operating, promises |
| P31 | A fleet's certificate is whole after crashes and partitions, any one peer can finish it, and `check` accepts it | promises, certificate |

## Running a fleet

| | Promise | Source |
|---|---|---|
| P32 | No file, packet or disk makes a peer panic, hang, exit or allocate without bound | promises, SECURITY |
| P33 | On SIGTERM a peer hands its work on, and exits cleanly within 6 s | operating, promises |
| P34 | A dead peer is shown as dead within 10 s in every site, and logged within 1 s more | promises, monitoring |
| P35 | Peers may be taken down and wiped one at a time, each once the others pass `/readyz`, and nothing is lost. An empty, old or damaged disk is filled in, and its peer becomes ready | operating, promises |
| P36 | A peer whose disk hangs or is full fails `/readyz` (known within 3 s of a write, and a leaf writes every 20 s). It, or one that cannot be reached, is replaced as a keeper and does not count towards the margin. A dead keeper is replaced in about 3 s, or 15 s with no spare | operating, protocol, rule 14 |
| P37 | A new fleet takes jobs before it is ready, and becomes ready once every site has a peer and all of `--join` has answered. Peers that found rival fleets become one when they meet, with all their jobs | operating, protocol |
| P38 | A job outlives its client. `--join` may name dead peers or names that do not resolve. Peers find each other from their disks, even at new addresses | promises, operating |
| P39 | Each role may do only what `access.md` says, and only an owner or an admin stops a job | access, SECURITY |
| P40 | A revocation that two sites have stored holds at once at those peers, and through restarts, blackouts and wipes. No news overtakes it. A peer that has not heard a second site for 7 s refuses users. *Weaker at cc5add4:* it serves their reads for `--stale-revocations`, 24 h by default | 0.2, access |
| P41 | Secrets are written with mode 0600, and are in no log, trace or metric | promises, SECURITY |
| P56 | Jobs, progress and disks carry over a rolling upgrade from the previous release, and back. Peers with no version in common refuse each other, and leave records alone | operating, SECURITY |
| P59 | Only the authority revokes. A revoked machine hears of no more jobs, and its word goes no further, but in three stated cases. Long polls and transfers of a revoked user end. A peer that stood still for 2 s asks first | access, SECURITY |

## Not judged from histories

The recorded runs do not show these. They bind all the same.

| | Promise | Source |
|---|---|---|
| P42 | A bad file gets an error that names the line and the fault, and harms no peer or job. A Steiner variant is never solved as if it were plain | promises, format |
| P43 | A tree may cost up to 2^60 units, and a cost have 400 digits on either side of its point. What does not fit is refused, with the decimals that would. The bounds of `optimal_rounded` differ by under one last decimal an edge | costs |
| P44 | Whatever rounds a cost, or drops or joins a route or a site, says so in the answer and counts it | rule 12 |
| P45 | The checker accepts no false claim and never panics. Its memory and time grow with a certificate's length. `check` rejects a wrong tree or another answer's certificate, and without one says that optimality was not checked | promises, certificate, SECURITY |
| P46 | Under `verify`, a wrong bound, reduction, merge, ledger or plan costs time or fails the job, and gives no wrong answer. A rejected step costs that step. No bound is shown, or stops a job at a gap, until the checker has passed it | certificate, rule 13 |
| P47 | The gaps of a proof are searched by the whole fleet, for at most twice the job's cost. A proof that outgrows `--proof-limit` (32G) does not cost the answer. Proofs leave 1 GiB of the disk free, and go when their job is forgotten | certificate, promises |
| P48 | Only true complements collapse, a finished code never outlives its bound, reductions below the root agree across runs, the ledgers of two plans never merge, and a subtree is rebuilt from its code alone. A breach shows as one of P4 | rules 1 to 4 |
| P49 | Finished work is kept until its job is proved or forgotten, or a better plan replaces it. A stopped job's progress outlives blackouts, partitions and wipes, costs no traffic, and is not searched again. Ledgers are saved every 5 s, and by leaves every 100 s | promises, protocol, rule 11 |
| P50 | A death costs a presolve only what its last draft does not hold. A fleet leaves a search for a far better plan, and agrees on one plan after a partition | promises |
| P51 | A panic, or a lack of memory or threads, costs only that machine's work. A peer rests for 1 to 32 s. A job is `failed` only after failures in two sites, twice at every peer or once at eight, with about 2 minutes for those that are away, and a quorum's consent. Power cuts and `kill -9` never count | operating, rule 11 |
| P52 | A peer stays within `--memory`, and every queue has a bound. A job runs on the peers that it fits. If none does it is set aside, after 10 minutes if one that fits is down, and others go on. Strangers' connections (768) and unread replies (an eighth, and 30 s) stay within their share. An import stops when its client has gone | operating, access, SECURITY |
| P53 | Users share a fleet equally, since 0.4. Each step of priority doubles a job's part of its user's share, after some seconds. No answer depends on it | api, promises |
| P54 | A fleet of one site acknowledges from it, and says `by_one_site`. A fleet grows from one site, and retires one, with all its jobs. A disk and a machine's credential stay in their site (exit code 2). A data directory has one peer | operating, promises |
| P55 | `recover` changes nothing while a quorum answers, keeps all that the survivors hold, and fences old keepers off as soon as they meet the fleet | operating, api |
| P57 | A fleet holds 100,000 jobs. An upload may be 256 MiB, an import 32 MiB and a name 200 bytes. A file of a million edges loads | operating, api, promises |
| P58 | A stranger, a peer of another fleet, a wrong token, a synthetic job where none is allowed, and an oversized or slow upload are refused, and jobs are unharmed. A client's credential is no peer's. Plain HTTP is taken only from loopback | promises, api, SECURITY |
| P60 | New keys keep the jobs, the lists and a backup, and lock the old credentials out. An authority from a backup revokes later credentials. A user who is added again loses the old token. Tokens expire. `client_token` can be changed one peer at a time | access, promises |
| P61 | No peer holds the authority's keys, and it vouches for no website. A company's certificate is read again every 5 s | access |
| P62 | Every change and every refusal is in the audit log, with counts past 20 or 100 refusals a second, and no request forges a line | access |
| P63 | Each alert fires for its fault, and none for a restart. A dead machine is listed, counted and scraped until it is removed, whichever disks are wiped. The metrics and the margin are as documented | monitoring, operating |
| P64 | The page shows nothing without the credential, no solution that is not acknowledged, and names as text. It needs no internet | planning, promises |
| P65 | A client fails over past dead and frozen peers. Exit codes are 0, 1, 2, 3 and 4 as documented, and `--json` prints one object a line | README, promises |
| P66 | A `solve` that is stopped by `--time-limit`, `--gap` or Ctrl-C prints its best tree and a valid bound | README |
| P67 | A stopped or killed `solve` goes on with `--resume`, and only then. It saves after 2 s and then every 2 to 30 s, repeats no saved node, and uses no damaged or foreign save. A save is deleted only once its answer is proved and written, or a fresh run has overtaken it | saved-runs |
| P68 | Names, coordinates and exact costs survive `import`. A row that cannot be read for sure fails it, by row and column. Every site that goes in is in the plan. A name that a spreadsheet would run is defused | planning, roads |
| P69 | Lines are joined, and drops made, only as stated (0.2 m, 10 m, 50 m, 3 drops, 100 m, 1 km), and each such step is reported. Tariffs, reach, areas, barriers and existing cable mean what is stated. The bill adds up to the answer's cost. A million segments import in 15 s and 1.2 GB | roads, planning |
| P70 | A `what-if` variant bans, forces or reprices just what was asked, and a difference is called proved only if it is. `compare` matches cables within 3 m | what-if, roads |
| P71 | Python's `solve` gives the optimum for the caller's own weights, and never calls a stopped search optimal. A retry makes no second job, and `collect` refuses another graph | python, costs |
| P72 | `generate` repeats itself, and a seed replays its simulated run. The lab leaves no peer running, reports null for what it did not measure, and exits with 1 if a promise broke. `scripts/demo` and `scripts/test` work on a fresh Linux machine with two cores | promises, lab, simulator, README |
| P73 | There is no coordinator. Peers steal mostly within their site, gossip compact codes, and at scale suffer no slow spread of bounds, bloated records or thrashing, on 900 machines for 10 to 30 hours with dozens of deaths. *Weaker at cc5add4:* the documents call these targets | required, promises |
| P74 | The rest of the documents is true of the code: each command, flag, route, file format, package and deployment file, each measured figure, and each tree and proof in `records/` | README, all pages |

## Added for 0.4

A reviewer who wrote none of this listed it from the documents at 3801b8c9. The promises of a fleet of two releases, and of a way back, were withdrawn with `--protocol`.

| | Promise | Source |
|---|---|---|
| P75 | `may-wipe` says yes only if the other keepers are a quorum that has copied every job, and each file of those machines stays in two sites. It asks the disks afresh, exits with 0 or 4, and `--wait` returns once it is so | operating |
| P76 | The margin and `/readyz` count only peers that hold the files. Machines that are wiped as soon as either allows, or `may-wipe`, take no job with them | operating, changelog |
| P77 | `status`, `GET /v1/copies`, the log and an alert name each job whose file is in one site, or on no disk within reach. The first kind is copied as soon as another site has room. The second can be forgotten | operating, monitoring |
| P78 | A job can be read again within 15 s, however many files are still to be copied. Only a quorum says that there is no such job. *Weaker than P3:* a tree may first be shown while its job's file is in one site, or none | promises 4 |
| P79 | A restart of every peer with a new release loses nothing. Jobs, answers, bounds and finished subtrees carry on within 15 s of the last start, from any release since 0.2, and a retry finds its job | operating |
| P80 | Peers of two releases refuse each other, and say so in logs and refusals. A peer does not start on a format that it does not know, and leaves those records alone | operating |
| P81 | `solve --resume` continues a run of any build since 0.2, or at least takes its tree. Certificates 2 pass, and old exports are restored | changelog, certificate |
| P82 | Packing changes no byte of a download or an export. A small job does not wait behind a batch of the same user | changelog |
| P83 | A file of 4 GiB, 50 million vertices and 100 million edges is read. One past a limit is refused by its name, before it is read or at its count. `submit` never meets the limit on unpacking | limits |
| P84 | A task runs from its blocks alone, and its output answers no other task. A lost one is given again after 2.5 s, a slow one goes to a second helper, and the planner never waits. `solve` saves outputs every 3 s | ARCHITECTURE, changelog |
| P85 | Each point of `curve` is the proved optimum at its price. A target's plan meets it, no plan beats `least_spend` or `most_premises`, and `optimal` means that they meet. That holds after a time limit too. A small map gets every corner | board |
| P86 | The sites' cost shares add up to exactly the bill's total, and so do its rows with a `status`, its exchanges and its phases. The phases together are the optimal plan | board |
| P87 | Every feasible file shows a tree within seconds of being read | changelog |

## Where the promises conflict

No fleet can keep all of them at once. **The order is: nothing wrong, lost or taken back; then no operator while most are well; then how soon.**
A promise gives way only in the cases that the argument covers. There it is the cost of a fix, and the journal and the README say so. The check excuses none of these, but for the first.

- **P20 gives way to P21.** Two of site A are away. If {A3, B1, B2, B3} is a quorum, in case C dies, then {A1, A2, C1, C2, C3} is none, in case they return as the others die. The two have no member in common, and either side
  of a cut could be in either case. So for the 12 s that P21 covers, no fleet can keep the previous release's "a few seconds" after a step of several machines. P20 has the 15 s of `operating.md`.
  Single deaths that add up to half of the keepers within those 12 s are the same case.
- **P21 gives way to P2 and P18.** A disk that is rolled back by a perfect snapshot looks like one whose peer was merely down. To refuse in the first case is to refuse in the second, until the other keepers are heard.
  And if every holder of an answer is rolled back, nobody can know. So the least that must hold is this. No one disk takes an answer back, however it was rolled back. Nor do any number of disks that were restored by copying files, while one holder is left.
  A blackout after which one site of three machines or more stays dark still needs no operator. The check restores disks by copying their files, so snapshots are the simulator's to judge.
- **P37's "takes jobs before it is ready" gives way to P2.** Two wiped peers that are cut off look just like the first two of a new fleet. A new fleet may wait for all of `--join`, or for an operator's word, and says what it waits for.
- **P40 and P59 come before a change without a quorum.** A peer that lacks one may refuse to submit, cancel, resume or forget. P10 stays: two sites without a quorum still give `without_quorum`.
