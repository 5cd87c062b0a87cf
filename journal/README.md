# The journal

One page for each design decision: the problem, the options with their figures, and why one was chosen. A page tells
of the code at the time. Where it names a commit, that is where to find a version that lost.
The reports of single runs and checks are apart, in [runs/](runs/README.md).

The suites that these pages name are not in the repository. Most are public: SteinLib, PACE and DIMACS files, and extracts of OpenStreetMap.
The `country` maps and their `-demanding` kinds come from a generator that is not published, so you cannot make those very files.
`scripts/countries.py` makes maps of the same size, and of other kinds.

Read these five first:

1. [ledger](ledger.md): why finished work is one trie that merges in any order, so that there is no termination protocol.
2. [keepers](keepers.md): how no client sees an answer go back, with no consensus.
3. [scheduler](scheduler.md): why the solver makes no choice for good.
4. [proof-rules](proof-rules.md): how every answer is checked by code that does not trust the solver.
5. [bugs/](bugs/README.md): a page for each bug, with its cause and its fix. [bugs-found](bugs-found.md) has the earlier ones.

[literature](literature.md) sets the earlier designs side by side, and says what we took from each. [recurring-causes](recurring-causes.md) sorts the bugs into families, and [changes-to-0.5](changes-to-0.5.md) lists every change of four releases.

| The protocol | |
|---|---|
| [one-tree](one-tree.md) | How one of several equally cheap trees is chosen, and why an order by digest would not do |
| [round-trips-of-a-read](round-trips-of-a-read.md) | What ballots cost, and how a read skips trees that nobody was shown |
| [circles](circles.md) | Finding files that import each other, and what made them |
| [layers](layers.md) | How the protocol was put in layers without changing a message |
| [ledger](ledger.md) | One trie holds finished work, bounds and counts, and settles rival splits |
| [claims](claims.md) | A claim is one code |
| [resuming](resuming.md) | A stopped job's ledgers converge on disk, and a new job with a derived id takes them over |
| [keepers](keepers.md) | Keepers that move, and reads that never go back, without consensus |
| [membership](membership.md) | What the roster costs when hundreds boot or restart, and what an idle peer costs |
| [detector](detector.md) | One failure detector, which probes on demand and sees a disk hang |
| [copies](copies.md) | Why a keeper votes before it has the files, and counts only after |
| [absent-keepers](absent-keepers.md) | When an absent keeper loses its weight, and why no rule can be right for every fault |
| [gossip](gossip.md) | One tree carries the roster, floods solutions and merges ledgers |
| [excerpts](excerpts.md) | Leaves hold only their own paths |
| [catching-up](catching-up.md) | A peer pulls what it lacks, and is ready once it has it |
| [rescue](rescue.md) | Which ways of rescuing work earn their place, and what was fitted to one machine |
| [versions](versions.md) | A fleet runs one release, and the disk's format has a number apart from the wire's |
| [silent-sites](silent-sites.md) | A silent site's work is claimed at once, and searched last |
| [stealing](stealing.md) | Work flows to a site that is getting poor, before it runs dry |
| [dividing-threads](dividing-threads.md) | One rule divides the fleet's threads among jobs |
| [priorities](priorities.md) | Peers move between jobs by weight, gently near the aim, and a new priority is a stamped hint |
| [spines](spines.md) | Real trees are combs, and the spine must not pass from thief to thief |
| [idle-fleets](idle-fleets.md) | A roll call, so that an idle fleet waits for no lease |
| [sick-peers](sick-peers.md) | A job is set aside only when no peer is left that might do its work |
| [chain](chain.md) | Presolve in slices, raced by idle peers, and continued beside the search |
| [asking-a-quorum](asking-a-quorum.md) | One header for every question to the keepers, and polls that outlast a change of them |
| [real-links-and-simulated](real-links-and-simulated.md) | What real peers send between sites that simulated ones do not |
| [short-waits](short-waits.md) | Jobs are pushed to idle machines, a dead link is gone round, and what a small job still waits for |
| [fair-queue](fair-queue.md) | One weighted fair queue for threads and memory, and a machine of its own for a long job |
| [a-machine-for-each-job](a-machine-for-each-job.md) | Why jobs of a batch doubled up, when two part, a small job among large ones, and the tail of a search |
| [standby](standby.md) | What racers and challengers still bought, and the one second copy that replaced them |
| [batches](batches.md) | Forty real files are bound by links and presolves, not by the search |
| [packed-files](packed-files.md) | Files cross the links as predicted columns, at 40% of zstd, and what did not help a larger fleet |
| [uploads](uploads.md) | Gateways and the solver get a new file first by larger windows, why short cuts around the tree lose, and the seconds from `submit` to a solver |
| [who-gets-drafts](who-gets-drafts.md) | Drafts were half of what crossed between sites, so most peers put them off |
| [memory](memory.md) | A job's start is predicted, the rest is measured, and roles go to the largest peers |
| [overload](overload.md) | The loops that a batch of 40 and a 20 MB file found at 900 peers |
| [holding-now](holding-now.md) | One rule for what a disk holds now, and which answers wait for two copies |
| [witnesses](witnesses.md) | Telling a restart from a restore, and what damage to each kind of file costs |
| [heirs](heirs.md) | Telling a restart from a snapshot |
| [one-table-for-the-seal](one-table-for-the-seal.md) | Whose word will do after a blackout, as one table, and what the model found |
| [less-for-old-programs](less-for-old-programs.md) | Code that only old programs needed, and a shorter manual |
| [the-manual](the-manual.md) | What left the manual, why cutting gained little, and the promises beside 0.5's |

| The solver | |
|---|---|
| [scheduler](scheduler.md) | Effort follows measured progress, and no choice of method is final |
| [back-to-the-reductions](back-to-the-reductions.md) | An overdue LP gives way to reductions that were still paying |
| [solver-layers](solver-layers.md) | A solver that calls itself, with imports that go one way |
| [stopping](stopping.md) | Finding the loops that ignored a time limit, by sampling the gaps between polls |
| [presolve-ablation](presolve-ablation.md) | What each reduction buys |
| [first-tree](first-tree.md) | A good tree in the first tenth of the time |
| [root-of-a-region](root-of-a-region.md) | No step before the LP grows faster than the map, and the checker works beside it |
| [first-tree-with-drops](first-tree-with-drops.md) | The first tree lays too many streets on purpose, and prunes them |
| [root-threads](root-threads.md) | How the cut LP and the program over subsets use a machine's threads |
| [serial-stretches](serial-stretches.md) | What held up a region's threads, and what now runs beside the solver |
| [presolve-threads](presolve-threads.md) | What presolve shares among threads, and what stays serial |
| [extended-reductions](extended-reductions.md) | One search over small subtrees serves all the extended tests |
| [full-components](full-components.md) | Listing the full components leaves one edge in fifty of a raster, and never ends on roads |
| [slow-by-luck](slow-by-luck.md) | Probing that could not pay, prices from too small a sample, a home in two parts, and where plain maps still spend their time |
| [virtual-edges](virtual-edges.md) | Edges at the LP's prices make it end, and make up the LP's gap place by place |
| [plain-maps](plain-maps.md) | A faster listing, checks beside the trials, windows that are not listed again, and a call in a vector loop |
| [older-suites](older-suites.md) | Random dives beside a flow search, one order of sums on every processor, and reductions after a hard LP |
| [windows](windows.md) | A map is priced, listed and checked window by window, so that threads and peers can share its root |
| [exact-methods](exact-methods.md) | What each dynamic program and the LP buy on `pace` |
| [separators](separators.md) | Coupled districts cost the sum of their searches |
| [clusters](clusters.md) | A flat-rate district needs no cases: its roads can all start at one of its towns |
| [borders](borders.md) | A program over borders is the one over a tree decomposition, in a better order |
| [cut-lp](cut-lp.md) | Gradient steps beat our simplex method on the cut LP |
| [zero-half](zero-half.md) | Rounded sums of rows close the many small gaps that the cut LP leaves |
| [prizes](prizes.md) | Groups and prizes are roles in one graph, kept from the file to the checker. Sites that surely pay become terminals |
| [break-even](break-even.md) | Rooting a plan with no exchange in its densest district helped some maps, and slowed another |
| [a-million-premises](a-million-premises.md) | Three faults that only such maps showed, a dozen trims of the root, and what gained nothing |
| [dividing-the-lp](dividing-the-lp.md) | Windows of the dual lost to the long cuts. Flows and heuristics go to the fleet, and the steps stay |
| [cases](cases.md) | Each hard place gets a small search of its own, and their gains add up in one dual |
| [endgame](endgame.md) | Those searches are kept while the rest converges, so that the root closes itself |
| [hard-places](hard-places.md) | Why large places with a reach did not close, and remedies that are not yet released |
| [doubt](doubt.md) | A city's LP steps and searches only where it is in doubt, and then gives way to the reductions |
| [sweeps](sweeps.md) | A fine mesh's LP moves by projections, and most of its cuts are grown or mended, with no flow |
| [mesh-lp](mesh-lp.md) | That LP has a form of its own, whose passes share all threads |
| [mesh-rounds](mesh-rounds.md) | Where its time goes, and what did not shorten it |
| [rounds-of-cuts](rounds-of-cuts.md) | A root with sites gets all its feeds at once, and finds its cuts by push and relabel |
| [groups](groups.md) | Terminals that must be leaves are groups, to presolve and to the LP |
| [probing](probing.md) | Sites become clauses, and local probes find the streets that every optimum lays. Any tree of the kernel maps back |
| [chains](chains.md) | A long reach: the LP works on junctions, and only on the sites that it would miss |
| [chains-in-lanes](chains-in-lanes.md) | Eight chains step at once with the pools that they had, and a witness lists a street in one go. How a file could say a reach |
| [chosen-root](chosen-root.md) | The cut LP starts from the edge of the map, and not from the file's first group |
| [root-of-a-reach](root-of-a-reach.md) | Dives were half of it, and sources that were not quite whole hid 1% of the bound. Rounding on junctions, and cuts from outside a rim |
| [rounds-of-a-reach](rounds-of-a-reach.md) | Rim points were a tenth of the time. Cheaper flows, shards and windows did not shorten a solve on threads, and were left out |
| [patches](patches.md) | With a reach, each window in which the tree and the LP differ is solved by itself. Both ends of a loop need one window |
| [reach-with-prizes](reach-with-prizes.md) | A trunk got its price from one prize a round. Rich sites go first, and a plan with no exchange starts at the edge |
| [district-cuts](district-cuts.md) | With prizes, a wide cut goes only to as many sites as can pay for it |
| [saved-roots](saved-roots.md) | A root's LP is saved as a hint whose cuts are valid whatever it holds |
| [generated-maps](generated-maps.md) | What makes an invented map hard |
| [breaking-ties](breaking-ties.md) | Perturbed costs let strict tests choose between equal trees |
| [search-ablation](search-ablation.md) | What each part of the search buys |
| [flow-bound](flow-bound.md) | An LP bound at every node, without a simplex |
| [star-bound](star-bound.md) | A weaker bound wins on covering problems |
| [cover-bound](cover-bound.md) | Search the covering problem that a graph contains, sixteen children at a time |
| [counting](counting.md) | Count the non-terminals, and branch on their number. What the [records](../records/README.md) needed |
| [parent-bound](parent-bound.md) | Dense graphs are facility location, and need only each vertex's cheapest edges |
| [starting-trees](starting-trees.md) | A starting tree travels in front of the file, so the protocol does not change |
| [finding-trees](finding-trees.md) | Weights on the terminals, rounding and dives, and how much work they get |
| [large-costs](large-costs.md) | Only a tree has to fit in 60 bits, and rounding is down and never unsaid |
| [odd-shapes](odd-shapes.md) | Hubs, remote terminals and deep searches: what broke, and what is still slow |
| [allocator](allocator.md) | A solver's memory comes from mimalloc |
| [supple-steps](supple-steps.md) | A run of the LP's steps ends in short dual ones |
| [mesh-clock](mesh-clock.md) | A mesh's clock waits for its gap, and plain meshes are swept too |
| [fusion](fusion.md) | The best of many trees, place by place, by a minimum cut |
| [stronger-halves](stronger-halves.md) | Closing a dense area |
| [paused-roots](paused-roots.md) | A draft carries the root itself: its LP, its sweeps and its endgame |

| Countries and rules | |
|---|---|
| [areas](areas.md) | A map is divided at the watershed of its exchanges, and why one area for each was slow |
| [towns-as-areas](towns-as-areas.md) | A town's exchanges share an area, and the areas are solved first |
| [areas-without-rounds](areas-without-rounds.md) | Each area goes at its own pace, its solver only pauses, and a hard one keeps its border |
| [prices-at-borders](prices-at-borders.md) | Borders do settle, given a good plan, patience, and first prices from distances |
| [large-areas](large-areas.md) | The endgame shows its bound, and a dispute that is too hard as a whole is patched window by window |
| [streets](streets.md) | A town with drops: the LP, its flows and a local search take each street whole |
| [wide-reaches](wide-reaches.md) | Sites that list their insides are trimmed, and a plan with no exchange is rooted, before all else |
| [deputy](deputy.md) | A deputy for a large job's planner |
| [block-store](block-store.md) | One transfer, a store for outputs, and a file in pieces |
| [large-jobs](large-jobs.md) | Who holds a country, its trees as patches, and tasks of unequal size |
| [feeding-a-fleet](feeding-a-fleet.md) | What one planner sends, where, and in which order |
| [no-planner](no-planner.md) | The design of areas with no planner, and what it would gain |
| [dense-areas](dense-areas.md) | What kept a city's areas open: the incumbent, splits on ties, and too few cuts |
| [slack-rows](slack-rows.md) | A town's gap was missing cuts: the zero-half cuts that are tight at a tree |
| [town-steps](town-steps.md) | A town's steps on a working set |
| [lemmas](lemmas.md) | Searches that block each other are merged without loss, and what else held a town's last gap |
| [leaves-as-tasks](leaves-as-tasks.md) | A town's search on other machines, and why it is not wide |
| [proving-a-country](proving-a-country.md) | Near a proof every loss at a border is mended at once, and why a fleet's cities began again from nothing |
| [working-set](working-set.md) | A reach's steps run on a working set of the points along its chains |
| [mesh-on-eight-threads](mesh-on-eight-threads.md) | What did not shorten a quarter's slowest map |
| [ablation-of-0.6](ablation-of-0.6.md) | Which techniques still pay |
| [weighted-cuts](weighted-cuts.md) | A town with a longest route is proved by weighted cuts, a sharper LP and pseudocosts |
| [where-the-time-goes](where-the-time-goes.md) | A quarter and a country on 900 cores, beside the limits of that hardware |
| [slow-links](slow-links.md) | What a map's tasks send between data centres |
| [longest-route](longest-route.md) | The plain optimum first, then annealing and route cuts |
| [districts](districts.md) | A country's longest route, solved district by district and bounded cell by cell |
| [lengths-in-an-instance](lengths-in-an-instance.md) | How a file states lengths and limits |
| [trenches](trenches.md) | Which lines share a trench, and what becomes of them: a neck where that is exact, and otherwise one gives way |
| [lifting-a-rule](lifting-a-rule.md) | No rule deletes an edge, and a typed record keeps what the sections cannot say |
| [solvers-contract](solvers-contract.md) | What every solver owes the engine, and what a checkpoint holds |
| [rings](rings.md) | Protected sites: why the first solver lost to its prototype, zero-half cuts, dives, and ducts along roads |
| [asking-once](asking-once.md) | Published schemas are data, and any other column of kinds is asked about |
| [published-formats](published-formats.md) | GeoParquet, FlatGeobuf, and layers in several files |
| [a-countrys-files](a-countrys-files.md) | Ten million premises in and out: the instance in pieces, plans by districts, and where the time goes |
| [a-countrys-head](a-countrys-head.md) | The import, the parse and the drawing on one machine: routes on all threads, and what is still serial |
| [equipment](equipment.md) | Cabinets, splitters and cables, by a dynamic program on the tree |
| [opening-costs](opening-costs.md) | An exchange that costs something to open |
| [capacities](capacities.md) | Exchanges with a capacity, bounded by the plain solver |
| [repricing](repricing.md) | Other prices without an import |
| [drawing-a-country](drawing-a-country.md) | The page fetches only what is in view |
| [writing-a-geopackage](writing-a-geopackage.md) | A writer that streams |
| [drops-and-buildings](drops-and-buildings.md) | Drops that keep out of other buildings |

| Proofs | |
|---|---|
| [proof-rules](proof-rules.md) | A few rules for many techniques, what they cost, and how they stand attack |
| [attacking-probing](attacking-probing.md) | A reading and a search for false witnesses of probing, and what each test of them catches |
| [attacking-the-faster-checker](attacking-the-faster-checker.md) | The same for cases in a journal, traces, receipts of windows and lean tolls |
| [proving-programs](proving-programs.md) | The checker runs dynamic programs again, and one kind of argument serves sides, regions and restarts |
| [blind-duals](blind-duals.md) | Why a dual's newer rules are sound, and random duals held against every tree |
| [rejected-steps](rejected-steps.md) | A step that the checker rejects is done again without its technique |
| [receipts](receipts.md) | Checksums that add up check a fleet's plans, merges and coverage |
| [checked-bounds](checked-bounds.md) | A bound is shown only once the checker has passed it, and the solver borrows nothing from the checker |
| [small-certificates](small-certificates.md) | A record must be long enough for the memory and time that it asks for |
| [certificate-size](certificate-size.md) | Differences, and no more bits than a bound needs |
| [collecting-proofs](collecting-proofs.md) | Fragments stay out of the protocol, and the fleet searches the gaps again |

| The peer and its users | |
|---|---|
| [transport](transport.md) | A QUIC stream for each message |
| [credentials](credentials.md) | Credentials are signed, so that no peer keeps a list of users |
| [revocations](revocations.md) | No news overtakes a revocation |
| [changing-sites](changing-sites.md) | A signed line among the revocations, and a restart |
| [exports](exports.md) | An export's tree is verified, and its proof is not believed |
| [alerts](alerts.md) | Alerts are tried as they are shipped |
| [store](store.md) | One file a key, against an embedded database. Slow disks |
| [joining-lines](joining-lines.md) | Where drawn routes meet, and what a piece of one costs |
| [saved-runs](saved-runs.md) | A local solve is always saved, and continued only on request |
| [saved-runs-across-builds](saved-runs-across-builds.md) | Another build's run is taken up as a peer's records are |
| [fleet-of-one](fleet-of-one.md) | `solve` is a peer with no fleet, and what that showed of the fleet's own costs |
| [maps](maps.md) | Where towns' names live, and which routes to propose |
| [reading-gis-files](reading-gis-files.md) | Which libraries read roads, and what damaged files did to them |
| [files-as-people-save-them](files-as-people-save-them.md) | How titles, pandas, WKT, KML and pgRouting are read without losing a row |
| [projection-libraries](projection-libraries.md) | Why four libraries place a map, and not one |
| [what-a-line-is](what-a-line-is.md) | One map gives one plan, as a PBF or in GDAL's, Geofabrik's or Overture's schema |
| [reading-sheets](reading-sheets.md) | A row or a number that is not sure fails the import |
| [import-optima](import-optima.md) | Which drops a site gets, and how that moved the optima of real cities |
| [drops-that-are-dug](drops-that-are-dug.md) | Flats share a trench, a drop ends at the wall, and a forbidden road is in its way |
| [reach-and-revenue](reach-and-revenue.md) | Sites that are served from afar, or only if they pay |
| [what-if](what-if.md) | A variant is made from the instance alone |
| [shares-and-phases](shares-and-phases.md) | A plan is oriented once, and its shares add up to the cent |
| [the-curve](the-curve.md) | Coverage by a price for each premise, in wide rounds |
| [plans-on-all-threads](plans-on-all-threads.md) | Imports, plans and comparisons of a region take a quarter of the time, with the same bytes |
| [queued-or-running](queued-or-running.md) | A job is running once it has an acknowledged tree |
| [drawing-a-region](drawing-a-region.md) | A worker paints the map's tiles, and MapLibre only moves them |
| [watching](watching.md) | A page that costs the fleet nothing to watch |
| [tiles](tiles.md) | A root was divided by place, and shared by the code that shares subtrees |
| [a-smaller-protocol](a-smaller-protocol.md) | What was folded, and why the protocol is still larger than in 0.3 |
| [reuse](reuse.md) | A variant finds its original's windows by name at the gateways. That saves a tenth of its time |
| [tasks](tasks.md) | A planner leases tasks to helpers, who need only their blocks. They replace rounds of tiles |
| [time-left](time-left.md) | The time left, from samples of what is open |
| [lower-bound](lower-bound.md) | A lower bound that moves, and a gap that prunes |
| [reading-files](reading-files.md) | One ledger for all that is read, one binding of columns, and no default for a status |
| [one-gate](one-gate.md) | Only a plan that the checker has passed is drawn |
| [seals](seals.md) | An output replaces only what it can show to be an unchanged output |
| [laws-of-figures](laws-of-figures.md) | Which edges a cable is, and which free edges a plan has |

| Testing and measuring | |
|---|---|
| [fewer-ideas](fewer-ideas.md) | Lines, timers, kinds of message and constants, in 0.2 and in 0.3 |
| [test-time](test-time.md) | Where the tests' time and disk went |
| [bugs-found](bugs-found.md) | Every bug that a fault test found, and every test that was itself wrong |
| [simulator](simulator.md) | Seeds, planted flaws, the model check, fuzzing, and the recorded campaign |
| [judging-histories](judging-histories.md) | Holding what clients saw against the promises |
| [planted-thieves](planted-thieves.md) | Whether the tests of a stolen machine can fail |
| [limits-or-bugs](limits-or-bugs.md) | Which limits of 0.4 stood in for bugs, and why the others stay |
| [replaced-tests](replaced-tests.md) | Fault tests that were wrong, and whether their replacements are as strict |
| [planted-optimum](planted-optimum.md) | A false alarm, and the synthetic tree that cannot raise it |
| [weighing-nodes](weighing-nodes.md) | Throughput is counted in work, since a graph's nodes grow dearer with no fault |
| [measuring-a-run](measuring-a-run.md) | A report made from files alone |
| [shaping-links](shaping-links.md) | Slow links without netem or root |
| [estimates](estimates.md) | Sampling a search tree, and the open instances that were then proved |
