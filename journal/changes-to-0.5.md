# Every change from 0.2 to 0.5

This is the changelog as it stood at release 0.5 (550fb3df), when it named each fix. It had grown to 13,400 words, and nobody could find an upgrade step in it.
[The changelog](../CHANGELOG.md) now has what a user gains, and [the page on upgrading](../docs/operating/upgrading.md) what she must do.

## 0.5.0

**Make these again**

| What | If |
|---|---|
| Instances, and their plans | The files are of a kind named under *Reading files* below, or an earlier plan was given as `--existing`. With buildings for sites, a new import may also be up to 0.23% cheaper |
| Plans and bills, with `gridwise plan` | They have a reach, existing cable, or drops that meet on a road. Routes, shares, phases and a drop's `site` could be wrong. Costs were right |
| Plans and bills from `/v1/watch/JOB/plan` | A script fetched them. They could be of an older, dearer tree |
| Bills | Costs were edited by hand, or tariffs have codes such as 1.1 and 1.10. A real difference could be called `rounding` |
| Comparisons | A plan had been saved again as KML, Shapefiles, a sheet or one layer of a GeoPackage, or was its cables alone. Its sites showed as dropped |
| Variants | They force or ban by a line or a place |
| Answers with `--round auto`, or from Python's floats | The graph has prizes or groups, and one very dear edge or prize. The other costs could lose all their decimals |
| Curves | The map has no exchange, or a target was `infeasible` or `unknown`. That target's files could be an earlier run's |
| Certificates | They came through one address for several peers, and `check` refuses them |
| Trees from Python | The graph was `nx.to_undirected` of another, or two studies shared a `folder` |
| Answers and exports of a job of 0.2 | Its file has a loosely written `#toll` line |
| Answers that `resume` gave for a restored job | Jobs of its batch had the same name. It could be another file's optimum |
| Machines' own files, with `machine add` | You changed the shared token as the manual said. The old one is still valid there |
| Revocations | `revoke` failed with "length limit exceeded", or was made between `--rekey` and the restart. The token is still valid |

**Upgrading**
- Restart every peer at once. Under Slurm a requeue runs the old script, so `scancel` each site's job. Once `squeue` no longer lists it, `sbatch` the new `site.sbatch` with the same arguments.
- Under systemd, install the new `gridwise.service`. A peer keeps a small file in its `RUNTIME_DIRECTORY`, or else in `/dev/shm`.
- Records have format 12, and exports 2. Earlier ones still open. 0.4 opens neither, nor a run that this release has saved.
- Before this upgrade, back up by copying. A backup by hard links makes each disk count as restored, and so does a `chown` or `chmod` after the old release's last run. On Kubernetes, set `fsGroupChangePolicy: OnRootMismatch` with the new image.
- Certificates have the number 4, so check new ones with this release. Those of 0.2, 0.3 and 0.4 still pass.
- A data directory gains the files `witness.*`, `tally` and `changes-of-sites`, and needs a free inode for each job. Leave them alone.
- On a file system with no times of birth, such as NFS 3, this upgrade counts as a restore, and so does any later `chown` or `chmod`. Upgrade there with every keeper up, and with dead machines removed, as below.
- If most keepers start from copies or damaged disks, every machine that they know of must answer before the fleet does. Take dead ones out of `--join` and run `peers remove` for them a minute before, or run `recover` after.
- A fleet needs `recover` if a blackout, or this upgrade, also costs one disk of two or three machines, one site's disks of two, or a site's disks while another has only one keeper. So does a wipe beside restored disks, with no keeper to spare. Such a fleet used to answer, and could then take an answer back.
- If most keepers start from copies at once and some do not, as with two restored sites of three, run `recover`. One site at a time, or all at once, needs none. A directory that has lost its revocations counts as a copy.
- Under a `ulimit`, a peer counts 640 MiB, and 128 MiB a thread, for its stacks, and cuts its `--threads` and `--memory` to fit. Raise the limit if the log says so.
- `may-wipe` can take 22 s longer, and says no until a long history has been read back: use `--wait`. Repeat `site retire` if it exits with 4.
- An upload that broke off under 0.2 is listed again, as it was then. `forget` it.
- While a job's file is in one site, the job shows its last acknowledged tree. Its end, a tree from presolve and a repeated submission get 503 until a second site has the file. `in_one_site` also names files whose other copies are unchecked, or on ailing disks.
- **Existing cable whose status is not understood is no longer free.** `import` refuses an unknown status, two that disagree, and cable with none in a folder such as `Planned`. Give `--built VALUE` for each value that means built, `--column status=HEADING` or `--column status=none`. HTTP, Python and the page take `built` too.
- `--crs` and `--decimal-mark` no longer overrule a file's own evidence. When asked, write `--crs FILE=SYSTEM` or `--decimal-mark FILE=MARK`.
- `import` also refuses these, and names the flag that settles each: two places for one site, a `serve` with only ones and blanks, a repeated `UPRN`, routes whose shapes cannot be placed, text such as `41.200` in a layer, a KML folder that no flag takes, and a town at 0,0. Sites whose `town` repeats no longer have it for their id.
- `import` refuses towns whose `X` may be the northing, as in the grids of Poland, Austria, Romania, Latvia and Singapore. Give `--column x=Y --column y=X`, or `--column x=X`. It also asks about cable with no known heading, if a column may be a status in another language.
- `import` refuses a `source` whose words may mark exchanges: `OLT` or the like, or rare words of which none is a known origin. Write 1 for each exchange, or give `--column source=none`. Cable that a column sorts by unknown words needs `--built HEADING=VALUE` or `--column status=none`.
- Existing cable with a date before 2027 under a heading such as `decommissioned` is left out. With a later date its status decides. With no status, give `--column status=none` if it is in use, or `--column status=HEADING` if it is gone.
- A row of AddressBase that is historical, or is a block beside its flats, counts as `serve` 0. Give it `required` 1 to keep it.
- A tariff's `NA`, `None`, `other` or dash is refused if a price depends on whether it is a blank or a value. So is `any` under a heading of your own. Write `*` for a blank. For a value, add the same row with `*` there. Amounts in two currencies are refused, also in different files.
- A tariff with a `name`, `ref` or the like that the map lacks is refused, unless it looks like `High Street` or `B 12`, since it may be a label. Call that column `comment`, or add the same row with that cell empty.
- A tariff's cell such as `track;path` or `all other roads` is refused if no road has it and a price depends on it. Give each value a row.
- A typed budget such as `500.000` is refused, and so is `60.250` on a map where 60,250 could be meant. Write `500000` or `500`. A `Study` refuses `True` for a site's terms, a string for a route, and another study's plan.
- `--existing` refuses a plan with `new` beside `built`, or whose `status` was overwritten where that decides a rent. The message says what to give.
- `--existing` refuses a plan's cables without its sites where that leaves a fee in doubt, and a plan of 0.3 whose existing cable may be rented. Give the whole plan, and the plans before it or the layer of duct.
- On a plan's new cable, a road's status or flag (`lifecycle`, `built`, `active`, `*_status`) has the prefix `road_`, also in `--csv`. Read it there, and name it so in tariffs for a plan that is given as `--roads`. Cables have a new column, `of_road`, and the sites of a plan with no cable may have `tapped_1` and so on.
- `--existing` reads a column that you added to a plan as it reads any layer's, and may ask about one such as `permit_status`. It may also ask about a column of a plan from 0.4 that the roads have lost, or a status of theirs that has changed. If all is built, give `--column status=none`.
- If a file has no sites, `compare` compares only cables, and has `cables_alone` in its JSON. Its `spent` is blank, and so is its change in cost from a plan with fees or revenues. Against a plan's sites alone it compares only sites, leaves the total blank, and has `sites_alone`.
- Exports from before 0.5 that are restored without the first two jobs of their line are found by id, and not by name, if there is a gap or one was itself a restored job.
- `what-if --force` of a line that several cables lie on solves the original first, unless `--start` is its plan. A fleet refuses it until the job has a plan.
- Along roads, a place for `--force` or `--ban` must be within 50 m of a route. A list that could be one number with a decimal comma, such as `1500,50`, needs a space after each comma.
- An imported file from which edges were deleted by hand has no plan, bill, variant or curve. Use `what-if --ban`.
- `solve --certificate` exits with 2 if it wrote no certificate. `result`, `resume`, `submit` and `curve` exit with 1 for a failed job, with or without `--wait`: poll with `status` if you need 0.
- `user add` needs `--peer` for a name whose revocation has failed.
- `solve` refuses an output that is its own `--start`. Write the new plan under another name.
- A route that needs a token gives 400 for a parameter that it does not take. Leave those out.
- In Python, `Plan.sites_served` and `premises_served` are `None` for an infeasible plan.
- Read the columns of a CSV by their headings. Since 0.4, `compare --csv` has three more before `lower_bound`, and a plan seven before the roads' own.

**Fleets**
- `may-wipe` and `/v1/copies` look at the disks, and count no file that is gone or lies on a hung disk. `may-wipe` also guards the last copy of a search. Nothing is acknowledged or listed on a copy that is only in memory.
- A name can be revoked however many credentials it has had. `user add --peer` always revokes the old token. A disk whose revocations are damaged or old does not vote until it has caught up.
- Torn, deleted or restored records no longer bring a forgotten job back or take an answer back, also on directories that were moved, and on file systems with coarse times or none of birth.
- Searches are no longer lost to `init --rekey`, to a torn plan, or to forgetting a resumed job while a site is away.
- A death or `--resume` no longer begins a map's LP, endgame or probing again, and a presolve is saved up to 2 GiB. Drafts are larger, so more crosses between sites. An idle peer that returns from a cut ousts no planner.
- A job is set aside only once each absent peer has had two minutes. One machine that it outgrows twice counts once. A search that kills peers of many threads is set aside.
- A peer exits with 4, and so is started again, while its name, address, port or directory cannot be had yet. It starts on a read-only disk, and outlives a site that was added with keys that were then lost.
- Each search gets its share of the whole fleet, and no light job is passed to and fro.
- `restore` brings back an export that is ahead of the fleet's job, and a restored job gets no second successor. Under Slurm, new nodes take over the old ones' directories. A retry with prizes and `round` finds its job across an upgrade.
- After a blackout a small peer gives 503, and not 413, while a larger machine may return.
- An upload that broke off gives back its memory and its user's share. Its record goes after five minutes. A file or plan of 1 to 2 GiB is stored.
- `may-wipe` has the other copies read back before a yes. It allows for a machine that is down, and for one that alone holds part of a stopped job's search.
- One wiped disk and one old one no longer take an answer back, nor does an empty machine or a backup at a moved keeper's address. A bare majority answers though one of its peers has just been restarted, if that machine stayed up.
- A job that found a tree before its file was synced could leave the list after a power cut, or be refused for good in a fleet of one site. A job that 0.2 had queued stays listed if its file is lost.
- Forgetting a resumed job costs its successor no proof, tree or search that a cut-off site had. Late work for a successor with a `gap` is copied, and one that is stopped at once shows its nodes. A returning machine's neighbours wait for its searches before they pass `/readyz`.
- `site retire` needs a real quorum, which must outlive the restart. Empty peers found no fleet beside a live entry of `--join` with another release or other keys. A peer that has lost its added sites asks the others.
- `export` keeps a file that is ahead of the fleet's job, and the client that made it can restore it. Old jobs that begin with `SECTION StartTree` open. An upgrade converts for 5 s at most before it serves.
- `revoke` does not hang with its peer's disk. `--rekey` with no `authority.toml` keeps the names. A dead machine stays listed when another moves to its address.
- A peer stays within its `--memory` with a full disk, and on other peers' tasks. Under a `ulimit` it no longer aborts at every start. A full disk holds up no new job, and a slow one starves no batch.
- A job that ended with no tree is shown even if no peer can read its file. A small peer still has a larger one list the edges.
- A crash just after `forget` loses no proof that only that peer had for the job's successor. A restored job does not take the name of one on another branch of its line.
- `may-wipe --site` counts the site's removed machines as down. A revocation or retirement between `--rekey` and the restart covers the new files too, and `site add` then refuses the old keys. A read of the disk that has taken 60 s shows at `/readyz`.
- `recover` waits up to 12 s for a survivor that missed a machine's revocation. Peers with empty disks then get ready, and can retire a lost site. No quorum is shown while a rival founding stops the list.
- `site.sbatch` waits for a lock that an ended job has left. A peer that was cut off while it collected a certificate leaves no job behind.
- A fleet no longer sets aside a job that one of its peers proves alone, or one that fits under `ulimit -v`. The smallest peers go on serving after long use.
- A directory of an earlier release that was restored from hard links counts as a copy even if the backup is gone. A copied directory takes its original's place on the list. Of two machines that run from one snapshot, one restarts with a new identity.
- `export` also keeps a file with as good a tree and a higher bound, and `restore --trust` brings that back. Among copies of one job, the name goes to the one that is furthest ahead.
- `--rekey` keeps a retirement whose command was interrupted, and a revocation if the clock went back. Keys with Windows line ends no longer stop `revoke`, `add` and `--rekey`. A torn line of the audit log spoils no other. A repeated `machine revoke` excuses no peer that missed it.
- A peer fetches no stopped job's plan that it has no room for. It gives 503, and not 413, for a variant, plan, curve or comparison that a larger peer could make.
- Keepers that boot a few seconds apart after a blackout are changed once. The searches for a proof's gaps end at twice the job's nodes, so with many sites a certificate can wait for slow links.
- Users share the fleet by its threads, and a batch's presolves take turns with another user's tasks. The promise that throughput recovers within 60 s covers presolve.

**Reading files**
- `import` says how it read each file, and names each layer, sheet, folder, member and title that it left out, and a workbook's hidden rows. `--column` also names `status`, `class`, `shape` and `reverse_cost`.
- Planned cable was free under a cut, joined, coded or computed status, as `New` beside `Existing`, and in a layer with `kind` and `metres`. A built `Drop` served its neighbours.
- Sheets lost rows above a second row of headings, and columns under headings in two rows. One bad shape made all routes straight.
- KML lost placemarks for their folder or shape, and parts of a description's table. A KMZ's unlinked members were read. A GeoJSON shape's own `crs` was passed over.
- A stray `X` beat `easting`, `TOWN` beat `UPRN`, and `reverse_cost` beat a named cost.
- Streams were dug if their `highway` was `NA`, or their `type` `way`. A roundabout that was saved as a polygon cut its road.
- French rows numbered 99999, second positions of an address, and buildings that are tagged twice were premises.
- Tariffs were misread with `NA`, `NULL` or `-` for a blank, or with codes such as 1.1 and 1.10. So were exchanges that numpy, Access or a spreadsheet in further languages had marked, and numpy's `# ` before the headings.
- So were a CSV with a space before its quotes, KML attributes under a `displayName` or with a colon, GeoJSON with `"properties": []`, and a pgRouting cost of `-0`. A KML in UTF-16 is read.
- A northing under `X` moved the towns. Two bridges that fork on one side of a road are joined to it.
- Invisible characters hid headings and classes. A layer's name from QGIS or a DXF became a level. `Roads.prj` beside `roads.shp` was passed over. The page now asks for the sheets of towns, routes and tariffs.
- `10 EUR`, `NA` for a blank revenue, numpy's titles and a last Ctrl-Z are read. A KML with a late declaration no longer crashes `import`.
- A tariff's `any` or `all` turned its row off, and a tariff above a blank row and the headings passed for a title. `OLT` or `POP` under `source` marked no exchange. Historical UPRNs were premises. Tariffs for `drops`, `connections` and `premises` priced nothing.
- Cable with a date of removal was free. A workbook's ids of 16 digits were rounded. A warning names a KML's hidden folders.
- Amounts in `zł`, `kr`, `R$`, `₹` and the like are read, and so are a plan's CSV whose ids were defused, and a first phase that served nobody. Routes with computed costs, as pgRouting's are, are rounded down where they do not fit, with a note.
- A GeoPackage of over 2 GiB is read. An instance keeps its map and its start with CR line ends, indentation or a byte order mark.

**Plans and figures**
- No route, share or phase rests on which free edges the solver took, so a plan's free cable need not be that in its answer's `edges`. An edge that was added by hand is billed.
- A later phase pays the rent of leased duct, and each `connection` once, in whatever format the earlier plan was saved. Dropped cable in a map of changes is not built.
- Notes of progress in a plan's `status` or `built` count, and sites beyond unbuilt cable owe their fees. Under a reach, a wide building keeps its built drop.
- A plan keeps the rented duct that serves it, even with no cable. A cable that two earlier plans both hold serves the site at its end. A bill shows only a rate that explains the cost.
- The next quarter goes on from a half-built drop of an exchange. A plan that serves one site keeps its built drop, and a GIS's copy of a plan its rented duct. One plan's unbuilt cable charges no later plan's customer.
- `compare` finds a plan's sites in any format. `plan` and `--start` take a plan of 0.2 that has no cable. `--report R.GPKG` is a GeoPackage.
- A ban takes only what was named, and forcing a plan's own cable costs nothing. `ID@` before a line or a place names one site's drop.
- `curve` proves no reachable coverage impossible, asks again for missing solves, writes empty files for a target with no plan, and keeps to `--time-limit` and `--patience`.
- `compare` leaves unknown counts blank, and subtracts no costs in different terms. One layer of a plan, or an edited plan, proves nothing. `check` rejects a false `gap`, `rounded` or `start`.
- The bill of a `--per-premise` variant has a row `forgone at the price`. `plan` keeps `rounded`, and takes the answers of 0.2, as unproved. `what-if --certificate` never writes the original's proof.
- With `--transit` or fees and no exchange, a ban could lower the optimum. A plan whose sites are all served at one spot of an earlier trench shows the way there. A built drop keeps its `site`.
- A variant of a rounded job is rounded as its original was. `solve` and `curve` call a plan that costs nothing `optimal`. `what-if --solve` reads an original from a pipe.

**Clients and the page**
- Clients time silence, and not a whole call, so a slow line and a large job get their answers. A certificate comes whole from one peer. A batch on a slow line no longer starves its own uploads, and an upload's patience runs from its first failure.
- Python's trees have their lone sites, the cheaper side of a view's edges, and no figure of an earlier solve. `solve`, `submit` and a `Study` take floats such as 1e27, in a larger unit that the job's or file's name states. A refusal of a large file is not shown as an outage.
- `result --phases` and `--optical-reach` work without a file of the plan. A forgotten job in a curve or a variant gets 409. A cancellation that is refused cancels nothing.
- On the page, *Variants* measures from the best answer to the original, a file picker no longer closes *New job*, a banned cable says so, and refusals name their cause.
- Behind one address, no client stays with a peer that is frozen or cut off. The page does not go back to a worse cost, and Ctrl-C in Python cancels its job or warns.
- A long download that breaks off is tried again. A variant that is tried again on the page is one job. A name of 32 hexadecimal digits is found. `bench` quotes each file's own error, and judges each job of a batch by its own time.

**The solver and the checker**
- A town with existing duct, a reach and no exchange no longer stands still. A penalty that no best plan needs, or a prize that every best plan wins, no longer refuses a map. A `curve` keeps its points beside a penalty.
- A `solve` that runs short of memory stops as `cancelled`, with its tree, its bound, the reason and exit code 3. A `curve` prints the points that it has.
- A `solve` that fails, or cannot write its answer, saves its tree for `--resume`. A thread that the system refuses is an error, and no panic. An endgame is saved between the rounds of a split.
- No crash or stop takes back a tree or a bound that `solve` has shown. So its line shows news about once a second. The search for a lost part of a certificate is saved too.
- Winding roads, large outlines, high vertex numbers, stars with prizes and five kinds of certificate no longer take time or memory out of proportion.

## 0.4.0

**Upgrading**
- **Restart every peer with 0.4 at once**, and not one at a time: peers of two releases now refuse each other, and log why. Jobs, answers, bounds and finished subtrees carry on from the disks. Those of 0.2 open too, but as before its searches must earn their bounds again. In Kubernetes, delete the pods after setting the image. [deploy/](../deploy/README.md#upgrading) has each step.
- `gridwise peer --protocol` and `GRIDWISE_PROTOCOL` are gone, and so is the way back to an earlier release. Take the flag out of your units.
- `import --no-transit`, and `no_transit` in `POST /v1/import`, are gone. They did nothing: leave them out.
- **Users now share a fleet equally, and a priority weighs only one user's jobs against each other.** To give a job more than that, cancel others and resume them later.
- No presolve runs beside a search any more, so `--without challenger` only keeps other bounds from trying its subtrees.
- The lab's `upgrade` step, `previous_version` and `--previous` are gone.
- A cable has only those of its road's attributes that priced it or name it. For the rest, give `--all-attributes`.
- A class may have several rows in a bill, and sums by exchange follow the total. To add a bill up, take the rows that have a `status`.
- Cables now run away from their exchange, so `from` and `to` may have changed places, and a drop has a `site`: tell cables from sites by `kind`. An attribute of your own that is named like a new column gets the prefix `site_` or `road_`.

**Fleets**
- A file may have 4 GiB, 50 million vertices and 100 million edges, here and in `solve` and `check`: see [the limits](../docs/reference/limits.md).
- What presolve leaves may be 2 GiB, up from 256 MiB. An import over HTTP or on the page is no longer held to 32 MiB.
- A root is shared as tasks, which a peer runs from a few blocks, without parsing the job's file: probing, tiles, and a large LP's search for cuts and for trees. A slow machine's task is run a second time elsewhere. Records have format 11, and tiles that 0.3 had finished are run again.
- A verified variant of a map with drops or prizes takes over its original's probing wherever nothing has changed, and checks it again. The rest of the proof is made anew.
- A large map without drops, reach or prizes takes a tenth to a half less work on several threads or peers.
- Files are sent, copied and stored in a packed form that takes 40% of the bytes that zstd did. Downloads and exports are as before. `submit` sends that form, so it needs a fleet of 0.4.
- `submit` sends the largest files first, each as soon as it is packed, so a batch may be listed in that order. `POST /v1/jobs` takes `edges`.
- `submit` tells each acknowledgement of a batch on standard error. A small job no longer waits behind the same user's batch of larger ones.
- A new job goes to an idle machine at once. It could wait 8 s, or share one machine with a whole batch. A small one is acknowledged a round trip sooner, and passes presolves that are slow to yield.
- Priority also counts where memory is full. A long presolve gains idle threads at once, and moves to a machine that falls idle. One idle peer runs a second copy of it, where nine did.
- On machines of many threads, a batch could put two jobs on one while others stood idle, and one job's tasks could take another's threads. A large search ends about a second sooner.
- A fleet that was founded while peers stalled had too few keepers. Spares now take their seats, and a small site waits up to 5 s for them.
- Small peers no longer start a large batch's presolves again and again.
- A peer that woke from a pause could hold up the rescue of a dead peer's work.
- While the link between two sites is down, their messages go through a third. If it failed as the fleet was founded, one site refused all reads.
- A refusal advises `gridwise recover` only once the keepers that live cannot make a quorum, or wait in vain for a job.
- A peer's solver runs at a niceness of 10, where it had 5.
- A 401 has `WWW-Authenticate`. `Content-Encoding` is read in any case, and one other than `zstd` or `gridwise` gets 415, where it got 400. A zstd window over 8 MiB is named as the fault.
- The systemd unit runs under systemd 247, and stops restarting a peer whose settings are wrong.
- Replacing sites in turn could lose acknowledged jobs, since a keeper counted before it held the files. The margin and `/readyz` now wait for the copies. No fixed wait between two wipes is safe: use `may-wipe`.
- `gridwise may-wipe` and `GET /v1/may-wipe` say whether some machines or sites may be wiped now, and can wait until they may. `gridwise peers` says which are catching up.
- `status`, `GET /v1/copies`, the log and two new alerts tell of jobs whose files are in one site only, or nowhere. One that is gone can be forgotten, and no longer fails `status`.
- Answers no longer wait for files that are still being copied. Only a quorum says that there is no such job.

**Plans that change**
- Drops and links follow the shape and the prices of the roads. Each feature counted as a road, so cutting ways could crowd out a drop: cut at every point, Lauf cost 1% more. A road that bends round a site may now get a second drop, and existing cable is linked at corners only. Plans from OpenStreetMap move by about 0.1%. Variants of a stored instance keep its rule: import it again to get this.
- A sheet of routes or of existing cable that has a column of WKT is drawn and joined by it, as a layer is. Remove the column to keep straight routes.
- In a layer of routes with `source` and `target`, a `reverse_cost` that is lower than the `cost` counts.
- A sheet whose ids all end in `.0` loses that ending, and a NUL at a cell's end no longer keeps a tariff from its class.
- A layer of roads now gives the plan that the same map gives as an `.osm.pbf`. Plans from GDAL's, Geofabrik's, OSMnx's and Overture's layers change, so import them again:
  - Streams, railways, power lines, fences and ferries were dug as roads. They are skipped, and the rivers and railways bar drops. To dig along one, give its class a price.
  - Bridges, tunnels and levels in `other_tags` or in Overture's rules were priced and joined as plain streets.
  - Geofabrik's `track_grade2` takes the price of `track`, unless it has its own. Overture's links are `primary_link` and so on, and need rows of their own, as in an `.osm.pbf`.
  - Roads with an OpenStreetMap id are joined at a shared vertex on whatever level. A road whose `status` is planned or abandoned is skipped.
- Existing cable whose status is proposed, planned, under construction or decommissioned was free. It is left out, between towns too. Along roads, a tariff that names the status keeps it.
- An `.osm.pbf` with locations on its ways lost most of its roads.
- A drop ends at its building's wall, and no longer in the middle. With every building served, Aachen costs 25% less, Lauf 17%, Liechtenstein 10% and Andorra 6%. Instances hold the outlines, and grow by 5 to 12%. Import an older one again to get this.
- Sites at one place, such as flats, share one drop, and their revenues add up. Each paid for its own. In the instance they are one vertex, unless they owe fees on different terms.
- A forbidden road is a barrier: a drop across it is reported, and priced by `crosses`. With no such row, a forbidden motorway, trunk or primary road is crossed only by a site that has no other drop, at the dearest tariff.
- A gap of up to 10 m in existing cable is a `near_miss`, and `--snap` closes it.
- A `.prj` whose parameters differ from those of its name or its code is placed by its parameters. It could lie 100 km off. A code of an authority other than EPSG, Esri or OGC is refused.
- A gnomonic system on an ellipsoid, such as Esri's 102034, is refused, since programs place it kilometres apart. Save the file in another system.
- A prize that was edited by hand reaches the plan and the bill even where several sites share it.
- Roads with arcs, or in mixed or nested collections, are used. They were skipped, so a plan may have gone round them.

**Files that are now read**
- KML and KMZ, with their attributes and folders.
- Sheets with a column of WKT or of PostGIS's hexadecimal, for any layer.
- Sheets with a title above their headings, sheets that pandas wrote, and pgRouting's `source,target,cost,reverse_cost`.
- An `.osm.pbf` that is packed with LZ4 or zstd. GDAL's whole GeoPackage and Geofabrik's whole archive need no `:LAYER` for their roads.
- Arcs in cable, areas and buildings, and compound coordinate systems such as `EPSG:25832+7837`.

**Plans and bills**
- `gridwise curve` shows spend against premises served, and finds a plan and a bound for a `--coverage` or a `--budget`, here or on a fleet. See [The guide](../docs/guide/coverage.md).
- `gridwise plan` writes a stored answer's plan again. Python has `import_map`, `curve`, and a study's `layers` and `write`.
- The headings of UPRN files, the FCC's fabric and France's BAN are known, and `--column` names any other. Sites of such a file that had their rows' numbers for ids now have its own.
- A site may stand for many `premises`, and tariffs may have fixed costs for a `connection` and a `premise`. Every served site pays them, wherever it lies.
- Colombia's urban grids are read from a `.prj` too.
- A plan knows that it is a tree. A site has its `exchange`, `route_metres` and `cost_share`, and a cable its ends and its `premises_beyond`. The report lists the dearest premises, the longest runs, and those past `--optical-reach`.
- The bill has metres times the rate for each row of tariffs, with bridges and tunnels apart, and a sum for each exchange.
- `--phases` cuts a plan into phases by budget, and `--existing` may be given several times.
- `import`, `what-if`, `compare` and the writing of plans use all cores. Python hands over a large graph about four times faster.
- A later phase paid the rent for `existing` on trench that an earlier plan had dug. Such cable now has `own_trench`, and is free, so plans of later phases may change.
- `what-if --site ID=serve` took the site's revenue out of the bill. A site can now have a revenue and still be required, also by a column `required`.
- An exchange no longer counts as a site served, so `sites` and `sites_served` fall, and the cost per site rises.
- An answer with no tree had a bill with a total of 0. It is now one row, `no plan`, and `compare` shows no amounts for it.

**The solver**
- Five million premises fit with costs in cents, where they overflowed: see [the limits](../docs/reference/limits.md).
- Large maps whose drops or revenues lie far apart are proved several times as fast. `--without sweeps` switches that off. After a death or `--resume`, their bound starts afresh.
- Some plain maps no longer take several times as long on an unlucky seed or number of threads.
- Maps with drops or revenues are shrunk by probing before all else, on all threads, often to a fifth or a half of their edges. `--without clauses` switches that off. Among plans of equal cost it may pick another.
- Large maps use more of a machine's threads: the checker and the first tree no longer hold up the reductions.
- A million premises with drops or revenues come within 0.1% in minutes. Nearly twice as many sites fit without rounding.
- Certificates have the number 3, and stored plans the number 2. Earlier ones are still read, but 0.3 cannot read the new ones.
- Every feasible file shows a tree within seconds of being read. A large city with drops could show none for minutes. With drops or revenues that tree is also far better, so a run that is stopped early gives another plan.
- A large city with drops or revenues has a nearly optimal tree much sooner, and the last 0.1% of its gap takes a few rounds, not dozens.
- A large city shows a checked bound in about 20 s on one thread, where that could take ten minutes. With several threads the checker works beside the solver, and `solve` on one takes up to a quarter less memory.
- A city with a reach of 100 or 200 m, or with both a reach and revenues, is mostly proved in half the time or less. With a reach, the time no longer hangs on which site the file lists first.
- With a reach, good trees come sooner, and revenues and built cable slow the proof far less. `import` no longer writes twenty times the edges for some towns with revenues and no exchange.
- A reach of 300 or 500 m gets a stronger bound, and `import` writes far fewer edges where the reach is long for the size of the map.
- The few hard places of a large region are each searched by themselves, on separate threads, and their gains add up, so that its root mostly ends the proof. `--without cases` switches that off.
- `solve --resume` continues a run that another build saved, back to 0.2. If its plan cannot be used, or its settings differ, its best tree is still taken.
- A start from a plan of 0.2, on the same file, costs no more than that plan.

**The page**
- The map pans and zooms with 140,000 sites. It now needs WebGL. It has a search for a site, figures on a click, and colours by cost per premise or by phase.
- It traces the curve, shows the plan for a coverage or a budget, cuts phases, and lists the outliers and the full bill. Its import takes names of columns and several existing layers.
- A peer that is cut off says that it cannot read the jobs, and not that there are none. One that is silent leaves no job "Searching".
- No bill or difference of an older tree stands under "Optimal". A map that is behind the search says so.
- Jobs are newest first after a restart too.
- *Ban it* bans all of the cable that it names, and *Force it* forces all of a dropped one. `what-if --ban` and `--force` take such a line, as `LAT,LON;LAT,LON;…`.
- Jobs show their date, their owner and their whole name. A resumed one links to its successor. `GET /v1/watch` has `owner`, `submitted` and `resumes`.
- The red bar names dead machines.
- The form says which files became jobs, stops when it is closed, and opens empty. It can round costs that are too fine.
- A cost says how much of it is revenue forgone. Amounts have even decimals, and complaints name the form's fields in place of flags.

## 0.3.0

**Claims that were not checked**
- `check --certificate` passed any tree of an answer that said `optimal_rounded`.
- Presolve's lower bound was shown as verified, and stopped a job at `--gap`, though the checker had not seen it. A job that 0.2 stopped now says `assurance: plain`.
- `--gap` stops a fleet's job during presolve too.
- In a job with a gap, a wrong merge of two subtrees would have passed the checker, and shown a bound that was too high.
- The solver took its count of non-terminals from the checker, so an error there would have been checked against itself.
- The LP could start from an invalid cut, where a hub's sites have low tolls. Under `--no-verify` that gave a wrong optimum.
- An export with a flipped bit was restored as another problem. Exports now hold their members' digests, in `B3SUMS`.
- A comment that began `#toll` changed the costs of any plain file. It now counts only in files that 0.2 wrote, with a note.
- `check` took tolls and parallel edges from the solver's reader, and passed a dear tree if the answer claimed many decimals. The checker now prices the answer itself.
- `check` refused some rounded answers that Gridwise had written. Such an answer now names the tree that is optimal after rounding, in `rounded.tree`.
- A file that Gridwise wrote is refused if it is cut short before `EOF`. For any other the answer has a note.
- A default in `--config` could beat the command line. The file's flags now meet the same checks as typed ones, and give way to them. A command's own table beats any key at the top that goes against it.
- An answer says when `#toll` lines were read as comments. `--gap 0.7%` is exactly 0.007.
- A `user add` that failed can be repeated. A full disk leaves an output that is mounted by itself as it was.
- A very large `solve` stops ahead of its `--time-limit`, so as to end within a second of it. `estimate --time-limit` counts the reading, and ends on time: its `cost` is null if it has found no tree by then.
- A long round of the cut LP pauses, so that trees are still sought and the run is saved meanwhile.
- A search for shortest paths from a remote terminal could keep a worker from stopping for seconds.
- Python added up weights in their own type, which could wrap. It no longer heeds `GRIDWISE_CONFIG`, or the variables for the gap, the time limit and verifying. An unverified tree says so, in `assurance`.
- With prizes, `--round` keeps a few more decimals, so that the bounds are as close as promised. It never gives an answer that is dearer than its start.
- A fleet rounded `gap` up, and refused as `seen` the cost of a very dear start. An answer lost its last notes.
- The bounds of open nodes have receipts, in ledgers of version 10. Without them, as on an older disk, a bound is not shown and finishes nothing within a gap.
- Each peer confirms `infeasible` from its own reading of the file.
- The checker rejected a sound dual ascent from a group, beside a site that cable may pass through.
- `solve --resume --gap` dropped its saved search if the gap was met already, and a later certificate was then invalid. `solve` exits with 3 if it is stopped before its certificate is whole.
- The checker's decoding took time by the square of a certificate's length, and its contractions memory. Pruning a deep tree of sites could hold a worker for a minute, and so could reading very many parallel edges.

**Answers**
- A peer could stay unready until it was restarted, if a job was cancelled whose file was lost on every disk.
- A peer that became a leaf while it caught up was not ready until every running job was 100 s old.
- While a large site restarted, its gateways and relays were made keepers, and then replaced again.
- A fleet that had fallen behind stayed so, since its peers repeated their questions to the keepers. They now wait for answers that are on their way, and a request then waits 5.5 s for each step, and not 3.
- Just after a blackout, a keeper of a large site sent its epochs abroad with every vote.
- One user's 1,000 unfinished jobs kept all others out. Each user may now have 40 beyond that.
- A submission that is retried across the upgrade finds its job, though this release would read its gap or its file otherwise. Tickets are a byte longer.
- Wiped seeds could found a fleet before the old one had called them. No peer founds one in its first 2 s, and a seed is called as soon as it goes quiet. A disk that is restored by hard links counts as a copy.
- A retry with the ticket of a fleet that was gone stopped the list of jobs, and so did a broken upload with a time limit.
- A job that several peers stopped during an upgrade showed different lower bounds. All now show the greatest.
- The trials of other bounds no longer stall a long search, so a better bound may take over later.
- A quorum vouches for the list of jobs, and so for names and `export --all`. A peer without one refuses. `GET /v1/jobs?without_quorum=true` gives its own list, and says so.
- A submission, a cancel, a resume, a forget and a priority are made only once a quorum has been heard, which takes one more round trip. Protocol 10 has two messages for that.
- A peer that has started shows a final answer or a file only once it has heard a quorum, or with `without_quorum`. A forgotten job's file gets 409.
- A job whose upload broke off is not listed or counted, but one whose file is torn stays listed. A job that shows its starting tree is `running`.
- After `site add`, an answer of the first site is shown again once a second site has stored it.
- `--stale-revocations` is 0 by default. A peer notices that its machine was suspended. It takes news of the list of machines only after it has heard a quorum.
- In a fleet of one site, `recover` needs the authority, except for `shared` in a trial that has revoked nothing. The refusal says how.
- `revoke` succeeds only on a quorum, and nobody who is revoked can then cancel or forget a job. A peer no longer sets its records aside: delete any `set-aside-*` folder.
- A few peers could found a fleet of their own, whose jobs died with them. A new fleet now waits for `--join`, but for a dead minority, and `recover` founds one that waits in vain.
- One disk from a backup could take an answer back. A restarted disk is now never believed alone, nor a copied one while a keeper is unheard. So a bare majority with a keeper that has just restarted waits for one more.
- A damaged or unreadable record counts against its own job, and no longer against its whole disk. Pongs have a new field, and data directories the files `identities` and `anchor-*`.
- A lower bound is acknowledged like a tree, so no read at any peer shows a lower one than an earlier read.
- Keepers that stood still now and then never moved a dead one's weight. One that answered only at its old address was followed to its new one, and kept its weight there. Pings and pongs have a new field each.
- A submission without a ticket that is repeated at the same peer, within 10 s of a 503 or of hanging up, is the same job.
- A job that had stopped at its gap could be shown for a moment with an earlier tree, outside that gap.
- The `work` in traces and stats keeps one unit when another bound takes the lead.

**Files**
- Every output is written beside its name, synced and renamed, so a full disk leaves the old file whole. That costs two syncs a file. A GeoPackage with a live `-wal` or `-journal` is not overwritten.
- That log is found behind a link too. A plan or an answer may come through a pipe, for `--start` and `compare`.
- `import` reads polygons and lines of a GeoPackage's curved types, if they have no arc, and collections of shapes of one kind. One such area to avoid was ignored.
- `import` asks for `--decimal-mark` for a cost such as `€1.400`, or `1.400` if the sites' coordinates have commas. It refuses a sheet of existing cable that may be cut short.
- `import` refuses a zipped Shapefile that fails its checksum, a GeoPackage that is cut short, and routes that may name towns either by a property or by their features' numbers.
- A table of `compare` has every answer of a file. `what-if` keeps the original's saved run until the variant is proved.
- The page's plan of a running rounded job follows its cheapest tree. In a `Study`, a repriced edge has its new weight in the tree, and a change may be any float.
- A town beside several lines that lie on one another is joined to each, and so also to cable that is built along its route.
- Forbidding the road on one side of a bridge no longer joins the other side to that bridge, in a layer with a vertex at the crossing.
- A `Study` raises `Infeasible`, and not `IndexError`, if a forced edge is cut off.
- A street that is drawn once for each direction, as OSMnx exports it, is one road. Such a layer lost its bridges.
- With `--transit` and no exchange, one site alone is a plan with a reach too. Some maps lost it.
- With a reach, a forced drop is laid though other cable is within reach. With `--transit`, the part of a site's drop that is laid for a neighbour serves the site too, if it ends within reach.
- A drawn route's cost is shared out among its pieces by their lengths on the ellipsoid. On a sphere each was up to 0.3% off.
- Existing cable that ends in the middle of a bridge, or is drawn along all of one, is not linked to the road beneath. One that comes to a road is linked to another that runs along it.
- Every export can be restored, and one `restore` makes each job once. A name follows a line of resumed jobs through `forget` and `restore`. The list of jobs has `gaps_of`.
- A peer keeps 64 finished certificates, writes one plan at a time, and counts a job once in a table of variants.
- A certified job no longer fails if the proof of its presolve is over 256 MiB. Such a plan travels without it.
- Python keeps an earlier certificate until the new one is there, and a `Study` no longer writes in place. `--resume` does not give up a partial certificate that it cannot read, and a proof after rounding leaves a saved run with a cheaper tree.
- The exports of a job and of its restored copy make one job. `--no-verify` beats `certify` and `certificate` in a config. `estimate` takes `--round`.
- A fleet that may go back to 0.2 also refuses `Groups 0`, a prize on a terminal, "prize" in a `Problem` line, and `#toll` comments that 0.2 would obey.
- A job that an earlier release accepted is read as it was then, with its tolls and without an `EOF`.
- A key command that was interrupted can be repeated. `site add` of a site in use is no longer an error.
- A saved run is deleted only once another has as good a tree, bound and count of nodes. A `--start` is saved with the run.

**Revocations, the audit log and shares**
- No clock decides whether a credential is revoked, and `list`, `--rekey`, peers and clients use one rule. A serial is no longer a date. With an authority from a backup, revoke a name before you add it again, or give `user add` a `--peer`.
- A peer that missed a machine's revocation starts again when it learns of it. Of what it has written since, it keeps only what a quorum holds, unless it has heard nobody. So a revoked machine's jobs, proofs and priorities no longer reach the fleet through it.
- `revoke` asks the fleet three times, and signs three lines. From a backup it also ends a credential that follows a revocation which failed.
- A peer that is cut off gives the user `shared` no job either, unless `--stale-revocations` allows it. Taking a machine off the list needs a quorum.
- A peer refuses a change whose line it cannot write to `--audit`, and logs an error when that file or a trace loses lines.
- `user revoke shared` ends every `client_token`, also one that is set later.
- `POST /v1/revocations` takes all of a name's lines at once, and its reply has `outdated` and `others`. Replays no longer hold it up. `revoke --unlisted` fails while a peer of 0.2 is alive.
- The command and Python learn of revoked machines from `GET /v1/revocations`, and keep them in `~/.local/state/gridwise/revoked-machines`. With several peers that costs a round trip, or 0.5 s if one is silent. New client files have `verifier` and `revocations`.
- Prometheus's targets, the page and the list of machines give no API address for a revoked machine.
- A change has a second line in the audit log, `begun`, which is synced before it is made. The log has the id that was parsed, and requests that are not valid HTTP.
- A peer runs imports, variants, plans and comparisons in child processes, within `--memory`, and ends each when its client has gone. What cannot fit gets 413. Each user has queues of their own for them, and a plan takes a third of the memory that it did.
- Collecting a certificate stays within `--memory`. A peer that lacks the memory or a thread says 503 for 30 s, so that clients ask another. Users no longer wait for each other's certificates, and one that nobody asks for is given up after ten minutes.
- Many exports or lists at once, a restore of very long lists, a file of very many prizes, and a line of very many words no longer take a peer past `--memory`. One user's reads of large answers no longer hold up another's submission.
- An unread reply of over an eighth of the memory is cut off when a job needs the room. `memory_resident_bytes` counts the children.
- No user can take another's connections, waiting requests or room for uploads. An upload earns no time by being fast at first.
- Reading a rounded file, the tables of the flow bound, and many threads that begin together no longer take a peer past `--memory`.
- Nor do a round of the LP, the cover bound, tiles, or the threads of a presolve. A file that takes much of a peer's memory is presolved by fewer threads.
- A peer that is too small to read a job's file has a larger one list the answer's edges, by a new question between hosts.
- A job could end `failed`, and an upload be refused for good, for memory that a thread still kept for an earlier job.
- `estimate` gives up at a `--time-limit`, if it is given one. It then exits with 3, and its `nodes` and `seconds` are null.
- If a thief died just after its victim, an idle fleet could wait ten seconds for their work.
- A peer no longer stops keeping its list of machines after an overload.

**The lab**
- A scenario fails if one of its faults finds no peer, and `[expected_failure]` marks one that shows an open bug.
- `bench` reads its headings whatever their case and spaces, and counts the rows that have no optimum or bound.

**Slow links**
- A large fleet could refuse reads for a minute after a blow, since its polls, canvasses and solutions filled the slow links. A link that is behind now skips to the latest solution, and votes name long trees and epochs instead of carrying them.

**A peer's disk**
- A plan that a peer has not opened is stored before `/readyz` passes, though it has no finished node.
- A retry across the upgrade finds its job at a peer that had not heard of it, or only of its name, and if it is forgotten.
- A job's record and summary say how far its file has come, and no keeper answers for a job until two sites have had that. So a broken upload leaves nothing on the list, and a queued job whose file is lost everywhere stays on it. A slow disk waits up to 0.4 s for the second site before it stores a new job, so that the submission waits for one write and not two.
- A job whose record is lost on every disk is named as lost, by `status`, `export --all` and `GET /v1/jobs?with_lost=true`, and the other jobs are listed.
- A job's record that is deleted counts as damaged, even if the job is proved. For that, its file on the disk gets the sticky bit.
- A deletion that the disk fails is repeated, and no longer waits for the next start.
- A record that rots under a running peer is written again. A job that most disks have lost is refused by itself until it is proved, and stops no other.
- More kinds of restore are noticed, since each record's time of change is now a stamp. A copy at a new address no longer stands for an original that may be the last holder.
- Peers that restart on full disks can still change keepers, so `forget` can make room.
- During an upgrade, small peers keep the search of a large one that has been upgraded.
- Lines of `--audit` and `--trace` that meet a full disk are written once there is room.
- A blackout could cost a whole presolve or search. A new plan is now written beside the old one, as `JOB.next-plan`, and a slow disk is waited for.
- What a peer could not read counted as absent, and was written over. It now tries again and fails `/readyz`, and at a start it waits.
- `/readyz` holds a peer against all its neighbours, all the time. It also fails while files are checked after a start, and while a large file or plan is on its way.
- A peer with no room to open a job stores its progress all the same, so that no search lives on one machine.
- Such a peer could write less progress over more, if its plan was damaged and its ledgers were not.
- Nothing is deleted until the end that allows it is stored. Each data directory holds 256 KiB back, so that `forget` works on a full disk.
- A peer whose writes hang goes on searching and answering, and exits on SIGTERM. One whose disk is full outlives a new site.
- A disk that hangs no longer takes all of a peer's threads for records.
- `gridwise peer` exits with 4, and not 2, for a fault of its machine. It waits for room on a full disk, outlives a shortage of threads, and loses no signal in a restart.
- A forgotten job's plan gives 409 under `/v1/watch/`. The job that searched the gaps in its proof is forgotten with it.
- A blackout no longer starts the time limit of a job with no checkpoint again. Its age is stored in `JOB.age`.
- A peer that cannot write a certificate, or is too small for a file and has not met the fleet, answers 503, so the client tries another.
- A peer refuses to start with a fleet file that lacks or reorders the sites of its disk.
- While a peer speaks the previous protocol, jobs that 0.2 cannot read are refused with 409.

**For planners**
- `import` dropped the rows of a sheet that it could not read. It now reads Windows-1252, UTF-16 and `.xlsx`, and fails on a row or a number that is not sure.
- A building that OpenStreetMap has only as a point is a site too.
- No cable passes through a site unless `--transit` allows it. Plans for sites from a sheet were 10 to 21% too cheap to build.
- `import` reports drops that cross a river or a railway, and tariffs that a row above hides.
- `import` and Python write prizes, groups and roots openly. A `source` column names exchanges, and towns take `revenue`, `--existing` and `--avoid`.
- `what-if` forces or bans a route, or changes a tariff, the reach, a site or all revenues, and proves the difference. `compare` makes a table and a plot of many plans.
- Answers and plans name their instance by its hash, and variants their originals. A plan also has its `tree`, its `terms` and a `seal`. Older and edited files open, and prove nothing.
- A difference is proved only over the same sites, or those that `what-if` was asked to change. `compare` matches sites by place, and its table has a column `proved`.
- A variant keeps a site that it cuts off, a moved site's terms, dear edges, built cable and the price of roads with no tariff. An instance's recipe holds its islands, and one without them must be imported again.
- `what-if` refuses a place that two routes between towns pass, and takes `A:B@LAT,LON`. Where ids are numbers, a vertex's number needs a `#`.
- A `Study` takes an edge's key, and an original with no plan. The page pairs jobs by hash, and clears a comparison that fails.
- `import` reads merged cells, stored columns and keys of a GeoPackage, and a Shapefile's `.shx`, code page and full digits. It refuses a formula's placeholder, and a CSV that splits a number or is cut short.
- `import` keeps only drops and links that are allowed, and finds islands after the exchanges have their drops. A drop may cross a road. Existing cable is linked wherever it comes near a road. [Optima move](import-optima.md), mostly down.
- Rows of tariffs price just what they name, and a row with `crosses` holds for links too. New findings are `unused_tariff`, `unbuilt` and `unknown_word`. A `layer` alone no longer keeps drops from a road.
- Datums are shifted as EPSG's registry says, which adds 870 systems. `import` refuses a datum with no known shift, a layer that lies nowhere near, OpenStreetMap's history, mixed currencies and a second price. Maps may cross the date line.
- `import` refuses tariffs whose rows a column of remarks may have turned off, and a `--crs` in degrees that may be meant for another file. EPSG:4805 outside Austria, and EPSG:9311 as Esri's text, were misplaced.
- With no exchange, a plan may lie on loose existing cable, or on an island of roads, though another road is nearer to its sites. Sites that a variant cuts off keep all their roads.
- A drop that slants round the end of a forbidden barrier takes no other drop away.
- Existing cable takes no drop away: a site has those that it would have without it, and one to each cable that is near.
- A road that lists several classes costs what the dearest does, and a `class` with no row does not hide its `highway`. `highway=proposed` is skipped in every format. A formula's 0 is refused in a workbook that shows no sign of calculation.
- No difference is proved from an instance to which an older release gave other drops. `--tariff crosses:yes=never` holds for every kind of barrier.
- With a reach, a site's new drop serves the sites that it passes, so such optima fall. A built drop may end 10 m from its site.
- No saving is proved of a change that can only cost, nor the reverse: variants and plans have a `trend`. A variant has the drops of a new import after a side road is forbidden.
- `what-if --tariff` beats rows that only spell out the usual case, and names other exceptions. `never` has none. `--force` does not force all of a ring.
- An instance along roads, and a variant, has a `#stamp`. `what-if` does not undo an edit by hand, or count it in a proved difference. The page's table of variants marks a change that is unproved.
- Between towns, an existing cable with a loose end no longer keeps other cables from their towns.
- A barrier of no kind counts as the dearest. Flags such as `WAHR` and `1,00` are read. An `x` under `source`, a number that may be split in a ragged CSV, and two versions of a way are refused.
- A revenue such as `50.004` is read in a CSV whose commas and coordinates speak for a decimal point.
- Between towns, lengths are on the ellipsoid, small prices keep their digits, and an earlier plan is matched by place. A drawn route that names a far town is refused.
- `--csv` defuses a formula after a semicolon, a tab or a line break too.
- The bill's total is what is spent. It also has the cost of a site served, and the revenue won and forgone.
- An import stops when its client hangs up, and no longer holds up a peer's submissions.
- `share_done` moves at the root, by the gap, and never falls within a search.

**Jobs that failed**
- `solve` is a fleet of one peer. It answers a limit or a signal within a second, even with no tree yet.
- The checker rejected a sound search on 0.7% of graphs of hubs and towns. A rejected step is now left out, or done again without its technique, with a warning.
- A time limit, a cancel or a signal could wait minutes for the checker, and seconds for four loops of the solver. They now stop too.
- A small job could end `failed` for memory that other jobs or a certificate held.
- The plans of stopped jobs, and of jobs that wait, took a peer over `--memory` at a start and in catching up. They now have a quarter of the memory for jobs.
- A forgotten or proved job takes 0.4 KB of a peer's memory, where it took 5 KB. The trees of ended jobs have a share too, and beyond it are read from the disk.
- A peer that is told to stop before it serves exits with 0.
- Some hundreds of running jobs stalled a fleet, which then refused more for want of a quorum.
- An easy job waited behind a fresh batch, behind jobs with large files, and after a shortage of memory. A stream of easy jobs could stop a large one. Jobs that do not fit a peer together now take turns of 30 s. A job of high priority keeps its share of the threads of a peer that has more jobs than threads.
- Where jobs outnumbered the threads no challenger had a turn, so a job that needed one never ended. A peer with no memory for two rounds of tiles spun.
- Beside a job that had to run alone, one of lower priority could wait for ever.

**Reach and revenue**
- A long reach is proved many times faster: the LP works on the streets' junctions, and only on the sites that the plan would miss.
- Where sites have drops, a reach or a revenue, the LP needs fewer rounds, and finds its cuts several times faster.
- [Prizes, groups and several roots](../docs/reference/format.md) are part of the instance, and DIMACS prize-collecting files are read, rooted or not.
- The solver and the checker keep groups and prizes from the file on. A plain file that was made from them is recognised once, as it is read. Sites that surely pay become plain terminals.
- Plans with a revenue are proved in seconds, with or without an exchange. Branches that do not pay are dropped from the first plan on. That holds for files that 0.2 imported too.

**Speed**
- Fine-grained maps are proved in seconds, by listing the full components that an optimal tree may have.
- A long root's LP is saved every few seconds, so a death or `--resume` no longer starts it again, and nor does each worker of a search.
- A flat-rate district is split off from the roads around it, however many there are. Such maps were often unproved in minutes, and take seconds.
- The program over a tree decomposition also sweeps along a short border: track2-124 takes a second, and took 190.
- The flow bound is tried before the parent bound gets a long search. cc3-10p and cc3-11p are proved in minutes with no flags.
- Restarts, exploring, sides and `extension-bounds` bought nothing, and are gone. As names for `--without` they now stand for `challenger`, `rounding`, `clusters` and `components`.
- Virtual edges are no longer cut off by the shape of a map. A trunk network of 500 towns among a million edges is proved in a minute.
- `estimate` includes the cost of verifying, unless it is given `--no-verify`.
- A quarter is uploaded at once, and work on each file starts as it arrives. It leaves its site over all links, no peer sends many copies, and most never parse it.
- A large map's root is cut into tiles, which a machine's threads and the whole fleet share, and whose results outlive a death and `--resume`. `--without tiles` turns that off.
- A new job gets a machine within seconds, though a search has them all.

**For operators**
- `submit` no longer gives up on part of a batch while the fleet is still taking the rest.
- An import or a plan that others crowd out of the memory gets 503, and no longer a final 413.
- Two keepers that had both moved could fail to be taken in for ever, if a cut broke off their first meeting.
- A peer could stay unready for ever over an infeasible job whose file was lost on every disk.
- A peer of 0.2 at a new address could not join a fleet in which no other was left, as on the way back from an upgrade.
- After an abort, peers with free threads passed an easy job round while it waited for a suspect's turn. It now waits where it is.
- A peer that booted together with its seed could stay alone for 7 s. A first gateway now calls the relays that have not attached.
- A peer that had to guess its address, since no name in `--join` resolved yet, corrects it when one does.
- A keeper whose disk hangs, or that cannot be reached, is replaced, and is not counted in the margin. `/readyz` fails at a hung disk, and `recover` works past it.
- A lost site loses its weight, a short absence costs a keeper none, and a handover ends under load. Each of these could leave most machines alive and refusing.
- A keeper's weight moves only on a quorum's word, after 12.5 s whatever the margin, and is gone within 15 s. Every keeper now probes the others, and pings and their answers have new fields.
  Losses that come to half of the keepers within those 12.5 s stop the answers, where 0.2 could follow them.
- A handover that is slow hands over each job's mark, and the files follow. A job that is not yet copied is refused, and no other. `recover` gives up on one whose copies were all lost meanwhile.
  The record of the keepers holds those marks until they are reached. A disk that goes back to 0.2 before then counts as a lost one.
- A keeper that is too small for a job's file votes for its answer without it. Two sites must still have the file.
- `/readyz` fails while keepers are missing and one more loss would cost the quorum. A keeper asks the others afresh before it passes.
- A disk on which small writes take over 5 s fails `/readyz`, and is no keeper.
- A disk with no room for some record fails `/readyz`, and is no keeper, until that record is written or no longer needed.
- An absent keeper's weight moves in time though the gateways change, or hear only each other. A handover goes on through heavy loss.
- Disks that take a second for each write delay answers, and no longer refuse them.
- A peer finds its seed among any number of dead addresses, and the fleet through a client's ticket if every seed is dead.
- Priority holds on a peer of few threads too, where a heavy job had half at most. An easy job that follows a batch begins within a second, even if that fills the memory. A backlog of light jobs weighs as much as all of them, so a stream of easy ones does not pile up beside a heavier search. An easy search that loses its memory to another new job no longer waits for a round of all the rest.
- Only a quorum sets a job aside, during an upgrade too. A small peer that was cut off for ten minutes could end a job that others were solving.
- A disk with a damaged job record counts as a lost one, so it cannot take an answer back.
- A disk and a machine's credential belong to one site, and a peer refuses to start with them in another. `machine add` takes `--site`.
- A fleet of 0.2 can be upgraded while it works. `scripts/test-upgrade` does that from the real binary.
- `site add` and `site retire` change the sites of a running fleet, and keep its jobs.
- `init --rekey` keeps a backup and the lists of users and machines, and brings back no revoked shared credential. An authority from a backup revokes what was issued after it.
- Adding a user again revokes the old token, and `user add --expires` makes one that ends.
- A site that is cut off serves named users' reads, for as long as `--stale-revocations` allows.
- A refill stays within `--memory` at both ends, and an idle fleet refuses at once a file that it can never take.
- `gridwise peers` lists the machines, and a dead one is alerted on until `peers remove` retires it.
- The Kubernetes file sets threads, memory and a volume that holds the proofs. The Slurm file restarts a peer that dies.
- Promise 5 is judged by the solver's work, and not by nodes. The lab can hang or slow a disk, misadvertise a peer and give peers unequal memory.

## 0.2.0

The first release with a licence. It reads the disks of 0.1.0 or refuses them clearly, and does not run in one fleet with it.
From now on neighbouring versions run together.

**Wrong answers that are fixed**
- Python rounded floats and still said optimal. It is now exact, or says that it rounded and gives a bound for the original costs.
- `import` ignored towns and lines that met a line between its ends.
- `check` without a certificate printed `valid` for a false `optimal`.
- A partition could show a client `optimal` and then a worse `running`. Without a quorum a peer now refuses.

**Lost work that is fixed**
- One worker's error failed a job for the whole fleet. The work is now done again elsewhere.
- `cancel` and time limits deleted a job's progress. `resume` continues it, and `solve --resume` does so on one machine.
- `/readyz` passed before a peer had caught up.
- A job that was too large killed every peer in turn. Peers now keep to `--memory`.

**New**
- Keepers move with the fleet, so every machine may be replaced during a job. `recover`, and `result --without-quorum`.
- The solver gives its effort to the methods that make progress, splits at separators, and bounds covers inside graphs.
- Verifying also covers a fleet's plans, merges and coverage, and the dynamic programs. The whole fleet searches the gaps of a certificate.
- Presolve runs in slices, so a death or a stop loses little of it. Idle peers race it, and it goes on beside the search, whose plan it may replace.
- The cut LP and the dynamic program over subsets use all of a machine's threads.
- A long search raises its lower bound as it goes, and gives `time_left` from samples of what is open. `--gap` prunes at that gap.
- `--start` and `--round`. Only a tree's cost has to fit.
- `import --roads` for OpenStreetMap, GeoPackage, Shapefile and GeoJSON, with tariffs, existing cable, reach and revenue. `compare`.
- The page plans along roads, compares and deletes jobs, and links to other peers when its own dies.
- `priority` changes a job's share of the fleet while it runs. So can the page and Python.
- Python takes OSMnx's graphs and prizes, reports progress, checks certificates, and can `submit` now and `collect` later.
- `user` and `machine` issue and revoke credentials. Roles, owners, an audit log, and a company's certificate for the API.
- `export` and `restore`. Logs of joins and deaths, more metrics, Prometheus discovery and alert rules.
- A wheel that holds the program, a .deb and a stripped binary.

**Changed**
- Every answer is verified: a separate checker passes each step, with a rule for every technique. `--no-verify` turns that off.
- Certificates are smaller, and in a new format. A `solve` that fails still prints its best tree.
- `awaiting_second_site` is the reason of a refusal (503, exit code 4), and no longer a status.
- `fleet.toml` has a new form, and the authority's key is in `authority.toml`. `init --rekey` converts a directory.
- The API's certificate is no longer valid for whatever address a peer has. Browsers need `init --names` or `peer --tls-cert`.
- `status` lists running jobs first, and then the newest. A dead peer shows as dead within 10 s.
- SYNTHETIC jobs need `peer --allow-synthetic`.
- A release has no `lab`, `sim` or `bench`. `cargo build --release` still does.

## 0.1.0

Commit 1143ff6, which the documents call `round-1`. It was never released.
