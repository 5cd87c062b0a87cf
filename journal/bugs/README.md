# Bugs

One page a bug: how it showed, its cause, its fix, its test and what the fix cost. `scripts/index-bugs` writes this index.

## Class 1: A wrong answer, or input that is misread

| Bug | State |
|---|---|
| [Between towns, a built bridge meets the route beneath it](a-built-bridge-meets-the-route-beneath.md) | Open |
| [A built protected cable is joined to a road that it crosses, and digs again](a-built-ring-is-joined-where-it-crosses-a-road.md) | Open |
| [Between towns, a straight route shares more trench once it is built](a-built-straight-route-shares-more.md) | Open |
| [To cut a road where it crosses another joins the two](a-cut-beside-another-line-joins-the-two.md) | Cannot be fixed |
| [One more road, and seldom one more cable, raises the optimum, since it is nearer to a site than what served it](a-nearer-line-takes-a-drop-away.md) | Cannot be fixed |
| [Some protected plans still dig when they are given back](built-rings-still-dig.md) | Open |
| [Two bridges that leave a road on either side are taken to pass over it](forked-bridges-pass-over-their-junction.md) | Cannot be fixed |
| [One shared address lets a file of sites pass for exchanges](one-shared-address-hides-the-guard.md) | Open |
| [With capacities, two exchanges' built cables in one road become one](two-exchanges-cables-in-one-road-merge.md) | Open |
| [A ban is proved to leave a protected site no plan, though it has another drop](a-ban-cuts-off-a-protected-site.md) | Fixed |
| [After a ban, an exchange's drop was given to the customer whose built drop it met](a-ban-gave-an-exchanges-drop-to-a-customer.md) | Fixed |
| [A ban left a plan that met no road](a-ban-left-a-drop-that-met-no-road.md) | Fixed |
| [A ban took a duct that parts slowly from the road](a-ban-takes-a-duct-that-parts-slowly.md) | Fixed |
| [A banned drop took a neighbour's built one](a-ban-took-a-neighbours-built-drop.md) | Fixed |
| [A ban by line took more than was named](a-ban-took-more-than-its-line.md) | Fixed |
| [A drop was laid across a forbidden railway whose layer did not say that it was one](a-barrier-of-no-kind-barred-nothing.md) | Fixed |
| [A blank in a road's or a duct's column made a plan's cable unbuilt](a-blank-in-anothers-column-unbuilt-a-cable.md) | Fixed |
| [A blank `serve` beside ones was a yes](a-blank-serve-beside-ones.md) | Fixed |
| [A bridge over a bend was joined to it](a-bridge-over-a-bend-was-joined-to-it.md) | Fixed |
| [A budget of `500.000` was 500](a-budget-of-500-000-was-500.md) | Fixed |
| [A building whose outer way was tagged too was two sites](a-building-tagged-twice.md) | Fixed |
| [A plan's cable is joined to a town that it only passed by](a-built-cable-meets-a-town-that-it-passed.md) | Fixed |
| [A building's built drop was cut short, or passed over](a-built-drop-lost-to-a-neighbours.md) | Fixed |
| [A built drop that ended a few metres from its site was dug again](a-built-drop-to-the-wall-was-dug-again.md) | Fixed |
| [A built part of a drop was dug twice if it began under a building](a-built-drop-under-a-building-was-dug-twice.md) | Fixed |
| [A built `Drop` served the neighbours](a-built-drop-with-a-capital.md) | Fixed |
| [A protected plan that was given back dug again, mostly at its exchange](a-built-ring-digs-at-its-exchange.md) | Fixed |
| [A built ring was cut at a hairpin, and dug again](a-built-ring-was-cut-at-a-hairpin.md) | Fixed |
| [Existing cable that was drawn along a bridge was linked to the road beneath](a-cable-along-a-bridge-met-the-road-beneath.md) | Fixed |
| [Existing cable that ended on a bridge was linked to the road beneath](a-cable-came-down-from-a-bridge.md) | Fixed |
| [A cable that two earlier plans held no longer served the site at its end](a-cable-in-two-plans-lost-its-last-site.md) | Fixed |
| [Between towns, a cancelled route was dug, and a bridge met the route beneath it](a-cancelled-route-was-dug.md) | Fixed |
| [A rate card that labels a few rows had those off](a-cards-few-labels-turned-their-rows-off.md) | Fixed |
| [On a file from an earlier build, a tariff that changed nothing "costs 56.05 less, and that is proved"](a-change-of-rules-was-a-proved-saving.md) | Fixed |
| [A closed candidate takes its building's premises along](a-closed-candidate-takes-its-building-along.md) | Fixed |
| [A candidate exchange that stays closed lends its drops as a shortcut](a-closed-exchange-lends-its-drops.md) | Fixed |
| [`--built 1` freed cable with `abandoned=1`](a-code-for-built-freed-abandoned-cable.md) | Fixed |
| [A column that was added to a published schema was not asked about](a-column-added-to-a-schema-is-not-asked-about.md) | Fixed |
| [A comparison did not add up](a-comparison-did-not-add-up.md) | Fixed |
| [A plan in another format paid its fees again](a-converted-plan-paid-its-fees-again.md) | Fixed |
| [A copy of a plan's layers forgot the rented duct that it only taps](a-copy-of-a-plans-layers-forgets-rented-duct.md) | Fixed |
| [A cost of 1.400 was read as 1.4, though its author's other sheet had decimal commas](a-cost-of-1400-was-read-as-1-4.md) | Fixed |
| [A Ctrl-Z stayed in the last line](a-ctrl-z-stayed-in-the-last-line.md) | Fixed |
| [A curve left another map's plan in place](a-curve-left-another-maps-plan.md) | Fixed |
| [A curve never asked again for a missing solve](a-curve-never-asked-again.md) | Fixed |
| [A curve proved a coverage impossible that could be met](a-curve-sought-all-premises-on-the-wrong-part.md) | Fixed |
| [A curve's plan broke the capacities, and was called optimal](a-curves-plan-broke-the-capacities.md) | Fixed |
| [A zipped Shapefile with a flipped bit was imported as another map](a-damaged-archive-was-another-map.md) | Fixed |
| [Cable with a date under `decommissioned` was free](a-date-of-removal-left-cable-free.md) | Fixed |
| [A date that is yet to come, under `built` or `install_date`, counted as built](a-date-to-come-counts-as-built.md) | Fixed |
| [A cell's first three numbers were its date, and a date of laying undid an end](a-date-was-its-first-three-numbers.md) | Fixed |
| [A decimal comma made two targets](a-decimal-comma-made-two-targets.md) | Fixed |
| [An edge that was deleted by hand shifted the whole map](a-deleted-edge-shifted-the-map.md) | Fixed |
| [AddressBase's historical addresses were served](a-demolished-house-was-served.md) | Fixed |
| [Cable whose `source` is a design was taken as built](a-design-was-taken-as-built.md) | Fixed |
| [A discount rate shortened the payback](a-discount-shortened-the-payback.md) | Fixed |
| [A site paid for a drop to a spot that was within its reach](a-drop-hid-a-spot-within-reach.md) | Fixed |
| [A drop was dug through a neighbour's house](a-drop-is-dug-through-a-neighbours-house.md) | Fixed |
| [A drop missed a narrow gap between areas to avoid](a-drop-misses-a-narrow-gap.md) | Fixed |
| [With a reach, `--transit` and no exchange, a plan could lie in a field and meet no road](a-drop-through-a-site-met-no-road.md) | Fixed |
| [A search that failed said that there is no such site](a-failed-search-found-no-site.md) | Fixed |
| [A familiar heading silenced the questions about a file](a-familiar-heading-silenced-questions.md) | Fixed |
| [A file that was cut short lost its note](a-file-cut-short-lost-its-note.md) | Fixed |
| [A flyover in two files was a junction](a-flyover-in-two-files-was-a-junction.md) | Fixed |
| [Forbidding the road beyond a bridge joined the road before it to that bridge](a-forbidden-road-joined-a-bridge.md) | Fixed |
| [A variant still cut a road where a forbidden side road had met it](a-forbidden-side-road-left-its-junction.md) | Fixed |
| [A forced cable took 5 cm of another duct](a-forced-cable-took-a-speck-of-its-neighbour.md) | Fixed |
| [To force a candidate's drop lets cable through its closed plot](a-forced-drop-lends-a-candidates-plot.md) | Fixed |
| [To force a plan's own drop let a route that was too far be longer](a-forced-drop-loosened-its-route.md) | Fixed |
| [With capacities, a forced route overfilled an exchange, or was paid for and not laid](a-forced-route-joined-two-exchanges.md) | Fixed |
| [A forced route was paid for beside its built cable](a-forced-route-left-its-built-cable.md) | Fixed |
| [A forced route gave a site a route over its limit](a-forced-route-lengthened-a-route.md) | Fixed |
| [A plan for one site forgot that site's built drop](a-free-dead-end-hid-a-plans-only-drop.md) | Fixed |
| [The next quarter fills a full exchange again, or unplugs its customers](a-full-exchange-is-filled-again.md) | Fixed |
| [A gnomonic system had two meanings](a-gnomonic-system-had-two-meanings.md) | Fixed |
| [`Opening Cost` was not read as `opening_cost`](a-heading-in-words-was-not-read.md) | Fixed |
| [A tariff that a row above hid was only warned of](a-hidden-tariff-was-only-warned-of.md) | Fixed |
| [A Shapefile's hole that turned the wrong way was closed to cable](a-hole-turned-the-wrong-way-was-closed.md) | Fixed |
| [A protected plan dug again if a house's built drop touched an exchange](a-house-behind-an-exchange-takes-its-drop.md) | Fixed |
| [Beside a huge prize, `--round auto` left a plan no digits](a-huge-prize-takes-the-digits-of-a-plan.md) | Fixed |
| [A KML attribute's shown name was passed over](a-kml-fields-shown-name-was-passed-over.md) | Fixed |
| [A known yes under `source` marked no exchange](a-known-yes-lost-an-exchange.md) | Fixed |
| [A tariff's label that looks like a street turned its row off](a-label-like-a-street-turns-a-tariff-off.md) | Fixed |
| [A later phase paid no rent for leased duct](a-later-phase-paid-no-rent.md) | Fixed |
| [A later spelling of yes beat the first row](a-later-yes-beat-the-first-row.md) | Fixed |
| [A layer with `kind` and `metres` passed for a plan](a-layer-passed-for-a-plan.md) | Fixed |
| [A plan that was given back beside its layer of duct lost joints, and short drops](a-layer-took-a-plans-joints-away.md) | Fixed |
| [A layer's name was taken for a level](a-layers-name-was-taken-for-a-level.md) | Fixed |
| [A line gave way in a shared trench, though the best plan could have used it safely](a-line-gives-way-to-a-ring-that-it-could-pass.md) | Fixed |
| [An id of 16 digits in a workbook lost its last](a-long-id-in-a-workbook-was-rounded.md) | Fixed |
| [A long leg of a file in metres was taken to be straight in degrees](a-long-leg-was-straight-in-degrees.md) | Fixed |
| [A longer row for 1.1 priced the code 1.10](a-longer-row-took-code-1-10.md) | Fixed |
| [`POP Mairie` under `source` passed for an origin](a-mark-at-a-town-hall-passed-for-an-origin.md) | Fixed |
| [`OLT` or `POP` under `source` passed for an origin](a-mark-passed-for-an-origin.md) | Fixed |
| [An unknown mark that is typed among known origins passes for one](a-mark-passes-for-an-origin.md) | Fixed |
| [A column that the user named did not count](a-named-column-did-not-count.md) | Fixed |
| [A new exchange's old fee paid for its neighbour](a-new-exchanges-fee-paid-for-its-neighbour.md) | Fixed |
| [A variant's new tariff lost to a row with more conditions, and "changed nothing"](a-new-tariff-lost-to-a-fuller-row.md) | Fixed |
| [A northing under `X` moves the towns](a-northing-under-x-moves-the-towns.md) | Fixed |
| [A note of progress was told from a road's attribute only by its heading](a-note-of-progress-is-told-by-its-heading.md) | Fixed |
| [A part of a long leg was priced by its share of the degrees](a-part-of-a-leg-was-priced-by-its-degrees.md) | Fixed |
| [Beside a penalty, `--round auto` left a plan with prizes no digits](a-penalty-took-the-digits-of-a-plan.md) | Fixed |
| [A place on a missing road named another, 600 m away](a-place-named-a-road-far-away.md) | Fixed |
| [A formula's stored 0 was believed if the workbook said nothing of calculation](a-placeholder-with-no-word-of-calculation.md) | Fixed |
| [A plan forgot rented duct that it tapped at an exchange](a-plan-forgets-duct-tapped-at-an-exchange.md) | Fixed |
| [A plan left out built cable that it needed](a-plan-left-out-the-built-drop-that-it-needed.md) | Fixed |
| [A plan with no cable forgot the duct that serves it](a-plan-with-no-cable-forgets-what-was-built.md) | Fixed |
| [What a planner had noted of the works in a plan was ignored, or misread](a-plans-notes-of-progress-were-ignored.md) | Fixed |
| [A plan's sites, imported again, served what had been left out](a-plans-sites-served-what-was-left-out.md) | Fixed |
| [A cost at a price for each premise was subtracted from another](a-priced-cost-was-subtracted.md) | Fixed |
| [A `.prj` whose name was in another case was passed over](a-prj-in-another-case-was-passed-over.md) | Fixed |
| [A protected site's built drop is dug again](a-protected-sites-drop-is-dug-again.md) | Fixed |
| [A tree from Python kept the figures of the solve that its graph came from](a-python-tree-kept-an-earlier-solves-figures.md) | Fixed |
| [A quick restore from hard links passed for a backup, and a cancelled job ran again](a-quick-restore-passed-for-a-backup.md) | Fixed |
| [A comma within quotes after a space moved the later cells](a-quoted-comma-after-a-space-moved-cells.md) | Fixed |
| [With `--transit` and no exchange, a reach took away the plan of one site alone](a-reach-took-a-lone-sites-plan-away.md) | Fixed |
| [A column of remarks turned its rows of tariffs off, with only a warning](a-remark-turns-a-tariff-off.md) | Fixed |
| [A user's attribute was lost, or taken for ours](a-renamed-attribute-took-anothers-place.md) | Fixed |
| [A required site was left out of an optimal plan](a-required-site-is-left-out-of-an-optimal-plan.md) | Fixed |
| [A restore from hard links whose backup was gone passed for the living disk at the upgrade](a-restore-whose-backup-was-gone-passed-for-the-disk.md) | Fixed |
| [After a restore, `resume` answered with the optimum of another file](a-restored-job-resumed-as-another-problem.md) | Fixed |
| [Cable that is to be retired in 2045 was dug again](a-retirement-to-come-left-cable-out.md) | Fixed |
| [A ring of built cable between towns was opened where the solver chose](a-ring-between-towns-was-opened-anywhere.md) | Fixed |
| [An area to avoid whose ring was made of several lines held nothing](a-ring-of-several-lines-held-nothing.md) | Fixed |
| [`--force` on a ring forced the whole ring](a-ring-was-forced-all-round.md) | Fixed |
| [A rival's lone site paid no toll](a-rivals-lone-site-paid-no-toll.md) | Fixed |
| [A road with a list of classes, or with both `class` and `highway`, got the price of any road](a-road-that-said-two-things.md) | Fixed |
| [A road through a building was dug to its far wall](a-road-was-dug-to-a-buildings-far-wall.md) | Fixed |
| [A road with an arc was skipped](a-road-with-an-arc-was-skipped.md) | Fixed |
| [A road's column hid a note whose heading begins alike](a-roads-column-hid-a-note-that-begins-alike.md) | Fixed |
| [With `--too-far serve`, a built plan is dug again](a-route-that-was-too-far-is-dug-again.md) | Fixed |
| [To forbid a road "saved money, and that is proved", since its sites were then offered other drops](a-saving-from-other-drops-was-proved.md) | Fixed |
| [With a second file of sites, the first could become exchanges](a-second-file-of-sites-hid-the-guard.md) | Fixed |
| [A GeoJSON shape's own `crs` was passed over](a-shapes-own-crs.md) | Fixed |
| [A site in two files lost its terms, or counted twice](a-site-in-two-files-lost-its-terms.md) | Fixed |
| [A drop round the end of a river took a site's straight drops away](a-slanting-drop-took-straight-ones-away.md) | Fixed |
| [A start lost its parallel edges, and the job ended dearer](a-start-lost-its-parallel-edges.md) | Fixed |
| [A status in a record, or a meadow in packed tags, was passed over](a-status-in-a-record-was-passed-over.md) | Fixed |
| [A status in an unknown language, under an unknown heading, counted as built](a-status-in-an-unknown-language-is-built.md) | Fixed |
| [Cable that is `Pendiente` under `estado` was free](a-status-with-a-capital-was-built.md) | Fixed |
| [A stream got a class, and was dug](a-stream-got-a-class.md) | Fixed |
| [A `Study` misread some arguments](a-study-misread-its-arguments.md) | Fixed |
| [A variant's tree in Python had the old weights of the edges that were repriced](a-studys-tree-kept-its-old-weights.md) | Fixed |
| [A study's tree lacked the served sites that have no edge](a-studys-tree-lacked-its-lone-sites.md) | Fixed |
| [A coordinate system's name beat its parameters, and any number passed for EPSG's](a-systems-name-beat-its-parameters.md) | Fixed |
| [`compare` left out every answer after a line that was none](a-table-left-out-later-answers.md) | Fixed |
| [A table within a case lifted the bound, or stopped the checker](a-table-within-a-case-was-not-checked.md) | Fixed |
| [A tariff above a blank row was a title, and a title with an amount was refused](a-tariff-above-a-blank-row-was-a-title.md) | Fixed |
| [A tariff's `any` or `all` turned its row off](a-tariffs-any-turned-its-row-off.md) | Fixed |
| [A tariff's `name` or `source` turned its row off](a-tariffs-label-turned-it-off.md) | Fixed |
| [A tariff for `drops` or `track;path` priced nothing](a-tariffs-list-or-plural-priced-nothing.md) | Fixed |
| [A cable far away could change where a town met a route that doubles back](a-tie-fell-by-the-order-of-an-index.md) | Fixed |
| [A tile of blanks escaped an answer](a-tile-of-blanks-escapes-the-answer.md) | Fixed |
| [A town beside a route was not joined to the cable that is built along it](a-town-met-only-the-first-of-two-lines.md) | Fixed |
| [A town that was taken in lost its revenue](a-town-that-was-taken-in-lost-its-revenue.md) | Fixed |
| [A layer with each street once for each direction lost its bridges](a-two-way-bridge-was-cut-off.md) | Fixed |
| [A user's own column was added to an old plan's spend](a-users-column-was-taken-for-a-fee.md) | Fixed |
| [`--built` was ignored where no column of statuses had its value](a-value-for-built-was-ignored.md) | Fixed |
| [`--site` closes a required exchange, or moves a paid connection](a-variant-changes-more-of-a-site-than-was-asked.md) | Fixed |
| [Any variant of a written file with protection deletes its parallel edges](a-variant-deletes-a-written-files-trenches.md) | Fixed |
| [A site that a variant brings in has lost its protection or its capacity](a-variant-forgets-protection-and-capacity.md) | Fixed |
| [In Python's tree of a view, an edge had one street's length and another's course](a-views-edge-had-another-streets-course.md) | Fixed |
| [With a reach, a wide building's built drop was dug again](a-wide-buildings-drop-was-dug-again.md) | Fixed |
| [A tariff's word for "any" in an unlisted language turned its row off](a-word-for-anything-turns-a-tariff-off.md) | Fixed |
| [An edge that was added by hand was in no bill](an-added-edge-was-in-no-bill.md) | Fixed |
| [An answer did not keep just what it said](an-answer-did-not-keep-what-it-said.md) | Fixed |
| [A cable that one plan had left unbuilt made the next plan's customer pay again](an-earlier-plans-mark-charged-a-later-customer.md) | Fixed |
| [In Python, an edge with no weight cost 1](an-edge-with-no-weight-cost-one.md) | Fixed |
| [`what-if` undid an edit by hand, and counted that in a proved difference](an-edit-by-hand-was-undone.md) | Fixed |
| [An edit of a prize that sites share missed the bill](an-edit-of-a-shared-prize-missed-the-bill.md) | Fixed |
| [An instance that was saved again lost its legend, or was refused for its start](an-editor-lost-the-legend.md) | Fixed |
| [With a reach, a variant that changes nothing is cheaper beside a candidate](an-empty-variant-is-cheaper-beside-a-candidate.md) | Fixed |
| [An exchange took over the cable of another's customers, if those were not listed again](an-exchange-takes-an-unlisted-customers-cable.md) | Fixed |
| [An exchange was lost to a program's spelling of yes](an-exchange-was-lost-to-its-spelling.md) | Fixed |
| [An exchange's own revenue is won in every quarter](an-exchanges-revenue-is-won-every-quarter.md) | Fixed |
| [A bill showed a rate that had not priced its cables, and called the difference rounding](an-old-bill-has-the-new-rate.md) | Fixed |
| [A second phase that 0.3 wrote rents its own trench](an-old-second-phase-rents-its-own-trench.md) | Fixed |
| [The next quarter pays an opening twice, or not at all](an-opening-is-paid-twice-or-never.md) | Fixed |
| [An unknown yes under `source`, beside blanks or a no, marked no exchange](an-unknown-mark-loses-an-exchange.md) | Fixed |
| [A letter that cannot be seen hid a heading or a class](an-unseen-letter-hid-a-heading.md) | Fixed |
| [A line was dug whatever its `class` said](any-class-of-road-is-dug.md) | Fixed |
| [Any four digits under `built` made a cable built](any-four-digits-made-a-cable-built.md) | Fixed |
| [A ban by place took every route over that place, and named one](ban-by-place-takes-two-routes.md) | Fixed |
| [Both routes left an exchange in one trench](both-routes-left-an-exchange-in-one-trench.md) | Fixed |
| [An earlier plan's cable was taken for a tunnel](built-cable-taken-for-a-tunnel.md) | Fixed |
| [With a reach, a site was not served by the drop that it already had](built-drop-ignored-with-reach.md) | Fixed |
| [Between towns, the next quarter wins a revenue or pays an opening again](built-towns-are-won-again.md) | Fixed |
| [Between towns, cable on a route was a second route](cable-on-a-route-was-a-second-route.md) | Fixed |
| [Beside a plan's cables alone, `compare` said that every site was dropped](cables-alone-dropped-every-site.md) | Fixed |
| [A plan's cables alone may pay fees again](cables-alone-may-pay-fees-again.md) | Fixed |
| [A plan's cables alone pay some fees again](cables-alone-pay-some-fees-again.md) | Fixed |
| [Exchanges marked `WAHR` or `x` were no exchanges, and `1,200` was 1 where rows leave out their last cells](cells-that-were-still-misread.md) | Fixed |
| [`check` passed a false gap](check-passed-a-false-gap.md) | Fixed |
| [The code 1.10 got the price of 1.1](code-1-10-got-the-price-of-1-1.md) | Fixed |
| [Codes under `status_code` all counted as built](codes-under-status-code-were-built.md) | Fixed |
| [`compare` lost all of a GeoPackage's sites if one had an attribute `cost`](compare-loses-all-sites.md) | Fixed |
| [`compare` lost the sites of a plan that a GIS had saved again](compare-lost-a-converted-plans-sites.md) | Fixed |
| [A GeoPackage's computed status was lost unsaid](computed-status-was-lost.md) | Fixed |
| [A default in `--config` beat the command line](config-beats-the-command-line.md) | Fixed |
| [Two costs over different sites were compared, "and that is proved"](costs-over-other-sites-compared.md) | Fixed |
| [A cable that came to a road could not change to the cable along it](crossing-cables-met-only-at-a-vertex.md) | Fixed |
| [`--crs` moved an ordinary GeoJSON to the equator](crs-flag-moves-wgs84-geojson.md) | Fixed |
| [`1,200` without quotes was read as 1, if a blank made room for it](csv-row-with-a-surplus-blank.md) | Fixed |
| [A stray quote took a site, and a sheet that was cut short was read as whole](csv-short-row-loses-a-site.md) | Fixed |
| [The end of a road that an area had cut got no drop, half of the time](cut-end-of-a-road-gets-no-drop.md) | Fixed |
| [An export with one flipped bit was restored as another problem](damaged-export-restores-another-problem.md) | Fixed |
| [The date line split a map](date-line-splits-the-map.md) | Fixed |
| [Dates that are plain numbers were misread](dates-as-numbers-were-not-asked-about.md) | Fixed |
| [Some coordinate systems were hundreds of metres off, and one in seven was refused](datum-shift-left-out.md) | Fixed |
| [A decimal mark was taken against the evidence, or with none](decimal-mark-beat-the-evidence.md) | Fixed |
| [Roads across a river hid the one that a site could reach](dense-far-bank-hides-the-road.md) | Fixed |
| [A drop crossed a forbidden motorway at the plain price](drop-crosses-a-forbidden-road.md) | Fixed |
| [A drop ran to the middle of its building](drop-runs-to-the-middle.md) | Fixed |
| [A map of changes made dropped cable free](dropped-cable-counted-as-built.md) | Fixed |
| [A site's drops depended on where ways were cut](drops-depend-on-where-ways-are-cut.md) | Fixed |
| [Two ducts that shared under half of their way carried both routes](ducts-that-shared-under-half-their-way-made-a-ring.md) | Fixed |
| [Between towns, an earlier plan was stretched to whichever towns now had its ids](earlier-plan-matched-by-id.md) | Fixed |
| [A plan that was edited by hand was still "the same, and that is proved"](edited-plan-compares-as-proved.md) | Fixed |
| [Empty properties as a list lost a road](empty-properties-as-a-list-lost-a-road.md) | Fixed |
| [A scrap of road beside an exchange made an island of the whole town](exchange-beside-a-scrap-of-road.md) | Fixed |
| [`--exchanges` took the layer `sites`](exchanges-were-read-from-the-layer-of-sites.md) | Fixed |
| [Existing cable could not be linked where it crossed a road, or ran beside one](existing-cable-crossing-a-road.md) | Fixed |
| [One more existing cable took a site's drops away, and so raised the optimum](existing-cable-took-drops-away.md) | Fixed |
| [Between towns, a loose existing cable kept the routes from their towns](existing-cable-unjoins-the-routes.md) | Fixed |
| [The LP started from an invalid cut, and proved a wrong optimum](false-cut-gives-a-wrong-optimum.md) | Fixed |
| [Features, attributes and names of layers were passed over without a word](features-dropped-unsaid.md) | Fixed |
| [A file that was cut short was solved without its groups](file-cut-at-a-section-is-solved.md) | Fixed |
| [Five kinds of column or tariff were not asked about](five-columns-were-not-asked-about.md) | Fixed |
| [Flags for the sites were held against each file of sites and exchanges](flags-for-sites-reached-the-exchanges.md) | Fixed |
| [Addresses at one point each paid for the same trench](flats-each-pay-a-trench.md) | Fixed |
| [A drop was laid across a railway that the tariffs forbade](forbidden-crossing-is-laid.md) | Fixed |
| [`--tariff crosses:yes=never` still laid drops across a river that had a row of its own](forbidding-all-crossings-spared-a-river.md) | Fixed |
| [Forcing a plan's own cable forced another on its line](forcing-a-laid-cable-forced-its-twin.md) | Fixed |
| [With no plan at hand, forcing guesses among cables on one line](forcing-with-no-plan-guesses-among-twins.md) | Fixed |
| [A gap in existing duct was neither reported nor closed](gap-in-a-duct.md) | Fixed |
| [A GeoPackage's generated column was left out without a word](geopackage-computed-column-dropped.md) | Fixed |
| [A GeoPackage's key `id` lost to a column `town`, and routes joined the wrong towns](geopackage-key-is-not-the-id.md) | Fixed |
| [One layer of a plan, or one with edited figures, was proved](half-a-plan-was-proved.md) | Fixed |
| [Half of an exchange's drop was dug twice](half-an-exchanges-drop-is-dug-twice.md) | Fixed |
| [Headings in two rows lost their columns](headings-in-two-rows.md) | Fixed |
| [`infeasible` rested on one peer's word](infeasible-rested-on-one-peer.md) | Fixed |
| [A KML's placemarks were lost for their folder or their shape](kml-placemarks-were-lost.md) | Fixed |
| [The table in a placemark's description was hidden, or lost letters](kml-table-was-misread.md) | Fixed |
| [Last quarter's premises were won again](last-quarters-premises-are-won-again.md) | Fixed |
| [Uses of a lemma wrapped the checker's bound](lemmas-wrapped-the-bound.md) | Fixed |
| [Levels that were not understood joined a flyover](levels-that-were-not-understood-joined-a-flyover.md) | Fixed |
| [A job of 0.2 with a loosely written toll showed other edges after the upgrade](loose-tolls-changed-at-the-upgrade.md) | Fixed |
| [Lower revenue was called a saving](lower-revenue-is-called-a-saving.md) | Fixed |
| [Minus zero closed an edge](minus-zero-closed-an-edge.md) | Fixed |
| [`NA` in a tariff had two readings](na-in-a-tariff-has-two-readings.md) | Fixed |
| [`NA` in a tariff turned its row off](na-in-a-tariff-turned-its-row-off.md) | Fixed |
| [A name led to an earlier job, and `export --all` left jobs out, if the first peer was cut off or empty](name-resolved-at-a-cut-off-peer.md) | Fixed |
| [The tariff for Naples priced every road](naples-priced-every-road.md) | Fixed |
| [Cable called `New` beside `Existing` was free](new-cable-beside-existing-was-free.md) | Fixed |
| [A customer at an exchange's own point paid no fee](no-fee-at-an-exchanges-own-point.md) | Fixed |
| [`--column status=none` for one file freed another's planned cable](no-status-for-one-file-freed-anothers-planned-cable.md) | Fixed |
| [No test would have seen a change in ties or fragments between releases](no-test-saw-ties-or-fragments-change.md) | Fixed |
| [numpy's first heading was lost](numpys-first-heading-was-lost.md) | Fixed |
| [numpy's mark hid a class](numpys-mark-hid-a-class.md) | Fixed |
| [`--crs` in degrees moved a GeoJSON that it was not meant for, or nothing](old-degrees-taken-for-the-wrong-file.md) | Fixed |
| [A lower bound can fall while a peer of 0.2 is alive](old-peers-show-unchecked-bounds.md) | Fixed |
| [One shape that was cut short made every route straight](one-bad-shape-straightened-every-route.md) | Fixed |
| [A `--crs` for one file moved another](one-crs-moved-another-file.md) | Fixed |
| [One odd value under `built` made each no a yes](one-odd-value-made-each-no-a-yes.md) | Fixed |
| [With no exchange, built cable was dug again if a road was nearer, and a variant lost a cheap road](one-tree-was-held-to-the-nearest-part.md) | Fixed |
| [A wrong merge could show a false bound, or stop a job at its gap](open-bounds-had-no-receipts.md) | Fixed |
| [In an extract, a bridge was joined to the road beneath it](osm-bridge-joined-by-position.md) | Fixed |
| [Two extracts in one file had each shared building twice, and a way in both its versions](osm-extracts-put-together.md) | Fixed |
| [Ways of an extract were left out with no finding, and deleted ones were used](osm-features-dropped-unsaid.md) | Fixed |
| [Other maps were held against a job as its variants](other-maps-were-variants.md) | Fixed |
| [Where two parts of an area to avoid overlapped, cable was laid](overlapping-areas-cancel.md) | Fixed |
| [The page set a variant beside the newest job of its original's name](page-compares-with-the-wrong-job.md) | Fixed |
| [Parquet's logical types were not read](parquets-logical-types-were-not-read.md) | Fixed |
| [A PBF with locations on its ways lost nearly all its roads](pbf-with-locations-on-ways.md) | Fixed |
| [The check of a file in pieces let any tree enter a yard](pieces-let-any-tree-enter-a-yard.md) | Fixed |
| [At a small price, proposed routes cost nothing](proposed-routes-round-to-nothing.md) | Fixed |
| [Published schemas were misread, with no finding](published-schemas-were-misread.md) | Fixed |
| [On an undirected view of streets, Python called the dearer direction optimal](python-called-a-dear-edge-of-a-view-optimal.md) | Fixed |
| [Python reported a negative optimal cost for weights of int32](python-cost-overflows.md) | Fixed |
| [In a study of a multigraph, a change to one parallel edge hit all, or the wrong one](python-study-ignores-edge-keys.md) | Fixed |
| [Quotes after a space stayed in the cell](quotes-after-a-space-stayed-in-the-cell.md) | Fixed |
| [A revoked machine gave the fleet a job or a false proof, through a peer that had missed the revocation](revoked-machine-submits-through-one-peer.md) | Fixed |
| [A road with a `layer`, or a `bridge` of "none", got no drops](road-on-a-layer-gets-no-drops.md) | Fixed |
| [A road passed between two areas to avoid, and through a narrow one](road-passes-between-areas.md) | Fixed |
| [A roundabout that was saved as a polygon cut its road](roundabout-as-a-polygon.md) | Fixed |
| [`check` passed a tree of 1,000 as `optimal_rounded` where the optimum is 2](rounded-parallel-edge.md) | Fixed |
| [A drawn route that named one of its towns cost half](route-with-one-town-costs-half.md) | Fixed |
| [Routes and shares followed the solver's choice of free edges](routes-followed-the-solvers-free-edges.md) | Fixed |
| [Routes joined the wrong towns, if a layer's ids were not called `id`](routes-went-by-the-features-numbers.md) | Fixed |
| [Rows above a row of headings were dropped as a title](rows-passed-for-a-title.md) | Fixed |
| [Rows of an address file that are no premises were served](rows-that-are-no-premises.md) | Fixed |
| [A Shapefile that was edited in place was read with a road's old course](shapefile-edit-not-seen.md) | Fixed |
| [A Shapefile's numbers lost digits](shapefile-float-has-seven-digits.md) | Fixed |
| [A Shapefile's names were read as Windows-1252 without a word](shapefile-names-garbled.md) | Fixed |
| [Beside a plan's sites alone, `compare` said that every cable was dropped](sites-alone-drop-every-cable.md) | Fixed |
| [Sites within reach of a plan's middle had routes](sites-beside-the-middle-had-routes.md) | Fixed |
| [Straight routes between towns were judged wrongly for shared trenches](straight-routes-were-judged-as-drawn.md) | Fixed |
| [Rows of tariffs priced what they did not name, or nothing, without a word](tariff-rows-misread.md) | Fixed |
| [The bill misled](the-bill-misled.md) | Fixed |
| [The first heading that matched won, whatever it held](the-first-heading-won.md) | Fixed |
| [The page's answer about one file held for another](the-page-answered-for-every-file.md) | Fixed |
| [The page had seven faults](the-page-had-seven-faults.md) | Fixed |
| [The page proved a lost site a saving](the-page-proved-a-lost-site-a-saving.md) | Fixed |
| [The table of `compare` proved a later quarter a saving](the-table-proved-a-later-quarter-a-saving.md) | Fixed |
| [A comment changed the costs, and `check` certified that](toll-comment-changes-cost.md) | Fixed |
| [`--transit` did nothing with `--reach`](transit-ignored-with-reach.md) | Fixed |
| [Two currencies were added up](two-currencies-were-added-up.md) | Fixed |
| [Where drops overlapped, the metres of `compare` did not add up](two-drops-were-kept-as-one.md) | Fixed |
| [Two drops that met on a road were one cable](two-drops-were-one-cable.md) | Fixed |
| [Two forced lines in one trench made a ring](two-forced-lines-made-a-ring.md) | Fixed |
| [Two roads on one line were two routes](two-roads-on-one-line-made-a-ring.md) | Fixed |
| [A connection was paid twice, or not at all](two-rules-for-the-same-site.md) | Fixed |
| [Two studies in one folder gave each other's optimum as proved](two-studies-in-one-folder-swapped-their-plans.md) | Fixed |
| [Two coordinate systems were still misplaced, and those on a sphere were refused](two-systems-were-still-misplaced.md) | Fixed |
| [Cable was free unless a listed word stood under a listed heading](unbuilt-cable-was-free.md) | Fixed |
| [`compare` said that no site was served](unknown-counts-were-zero.md) | Fixed |
| [A KMZ's unlinked members were read](unlinked-members-of-a-kmz.md) | Fixed |
| [After the upgrade, a stored job's edges did not add up to its cost, or could not be read](upgrade-reads-old-jobs-otherwise.md) | Fixed |
| [*Variants* measured from a job that had been stopped](variants-measured-from-a-stopped-job.md) | Fixed |
| [Streams were dug as roads, bridges priced as streets, and planned spans were free](what-a-layer-said-was-ignored.md) | Fixed |
| [A variant rewrote dear edges that nobody had asked it to touch](what-if-clamps-dear-edges.md) | Fixed |
| [Forbidding a road "cost less, and that is proved"](what-if-forbidding-a-road-saves-money.md) | Fixed |
| [An exchange that a variant put on an island did not have the island's roads](what-if-lacks-the-islands.md) | Fixed |
| [Moving a site took away its revenue, or its being an exchange](what-if-move-resets-terms.md) | Fixed |
| [A new tariff for one class also repriced every road that had none](what-if-reprices-unlisted-roads.md) | Fixed |
| [A variant's new tariff lost to the old rows](what-if-tariff-has-no-effect.md) | Fixed |
| [Repricing a route also priced the cable that was built there](what-if-tariff-prices-existing-cable.md) | Fixed |
| [An answer to an older version of a file was taken for its optimum](what-if-trusts-a-stale-start.md) | Fixed |
| [What an answer left out was taken to be gone](what-was-not-wanted-was-taken-to-be-gone.md) | Fixed |
| [A formula that no spreadsheet had worked out was read as 0](xlsx-formula-read-as-zero.md) | Fixed |
| [A merged cell counted only for its first row](xlsx-merged-cells-read-as-blank.md) | Fixed |

## Class 2: Something saved is lost, or goes back

| Bug | State |
|---|---|
| [A machine that is wiped just as its job stops takes its last second of search with it](a-resumed-job-repeats-some-nodes.md) | Cannot be fixed |
| [A life that is shorter than one step of a root adds nothing](one-long-step-begins-again.md) | Open |
| [A lone survivor may lack a job that had just been acknowledged](one-survivor-may-lack-a-new-job.md) | Cannot be fixed |
| [After `recover` a job may show a worse tree, and a part that was only cut off answers too](recover-beside-a-living-part.md) | Cannot be fixed |
| [Snapshots of two disks take an answer back while its other holders are away](two-snapshots-take-an-answer-back.md) | Cannot be fixed |
| [A backup at a moved keeper's old address stood for that keeper](a-backup-at-a-moved-keepers-address.md) | Fixed |
| [With a certificate, each resume of a country solved all its areas again](a-bookmark-lacks-its-areas-certificates.md) | Fixed |
| [Behind one address a certificate was spliced from several peers' proofs](a-certificate-was-spliced-from-several-peers.md) | Fixed |
| [A file with opening costs or capacities saved no search at a stop, and none at all with a certificate](a-checkpoint-lacks-a-relaxation.md) | Fixed |
| [A backup that was started elsewhere stood for its living original](a-clone-stood-for-its-original.md) | Fixed |
| [A crash just after a deletion lost the proof that the job's successor was to get](a-crash-after-a-forget-lost-a-late-proof.md) | Fixed |
| [A proved job left the list when its record was deleted](a-deleted-record-took-a-proved-job-off-the-list.md) | Fixed |
| [A disk that was rolled back under its running peer was believed alone](a-disk-rolled-back-under-its-peer-had-an-heir.md) | Fixed |
| [With a longest route and a few large exchanges, runs of 40 s added nothing](a-district-is-one-long-step.md) | Fixed |
| [A download could end just as another reply began again](a-download-could-end-as-another-began.md) | Fixed |
| [A `solve` that failed showed a tree that it had not saved](a-failed-solve-showed-a-tree-that-it-had-not-saved.md) | Fixed |
| [Exact work that reached a successor with a gap late stayed on one disk](a-gap-kept-exact-work-on-one-disk.md) | Fixed |
| [A job whose every record was torn dropped out of the list of lost jobs](a-job-with-no-record-left-is-not-listed.md) | Fixed |
| [A keeper counted before it held the files](a-keeper-counted-before-it-held-the-files.md) | Fixed |
| [A disk that missed the upgrade replaced a tree that had been shown since](a-late-disk-of-0.6-replaced-a-shown-tree.md) | Fixed |
| [A peer that was only down during a revocation dropped its proofs, if it happened to ask a new machine](a-late-peer-asks-a-newcomer.md) | Fixed |
| [A job's later record says less of its upload, and a listed job leaves the list](a-later-record-unsays-the-upload.md) | Fixed |
| [Forgetting a resumed job deleted what a leaf had searched while it was cut off](a-leaf-dropped-a-forgotten-jobs-search.md) | Fixed |
| [Empty peers said that there were no jobs, beside a live seed that held them](a-live-seed-passed-for-dead.md) | Fixed |
| [Two guards of a plan's file went by the name as it was typed](a-log-behind-a-link-went-unseen.md) | Fixed |
| [A job whose record was lost on every disk stopped the list](a-lost-job-stops-the-list.md) | Fixed |
| [A new data centre's small peers were ready while the old files were in one](a-new-site-was-ready-without-the-old-files.md) | Fixed |
| [A plan over HTTP was of an older tree, for good](a-plan-over-http-was-of-an-older-tree.md) | Fixed |
| [Under Slurm, a job that began before the last had ended started an empty fleet](a-quick-sbatch-started-an-empty-fleet.md) | Fixed |
| [The pieces of a refused upload kept the disks full](a-refused-uploads-pieces-filled-the-disks.md) | Fixed |
| [A fleet whose disks were all copied waited for ever for a machine that had been removed](a-removed-machine-stopped-a-copied-fleet.md) | Fixed |
| [A requeue under Slurm started an empty fleet on other nodes](a-requeue-started-an-empty-fleet.md) | Fixed |
| [A restored job took the name of a proved one, on another branch of its line](a-restored-job-took-another-branchs-name.md) | Fixed |
| [A backup from a fleet's first days took answers back, and obeyed a revoked user](a-restored-sole-keeper-believed-itself.md) | Fixed |
| [With every copy of its file lost, a retried job showed no tree where one had been shown](a-retry-outruns-the-keeper-that-remembers.md) | Fixed |
| [A `solve` that could not start a thread showed a tree that it had not saved](a-run-without-threads-did-not-save-its-tree.md) | Fixed |
| [A sound job was set aside when its one well peer was away for 15 s](a-short-absence-failed-a-sound-job.md) | Fixed |
| [Wiped or stale peers retired a site that held every job, or was alive](a-site-was-retired-with-no-quorum.md) | Fixed |
| [One retry with the ticket of a fleet that was gone stopped every list](a-stale-ticket-stops-the-list.md) | Fixed |
| [Keepers that stood still now and then never moved a dead one's weight](a-stall-began-the-grace-again.md) | Fixed |
| [A stopped job's plan was of an older tree, for 40 s](a-stopped-jobs-plan-was-of-an-older-tree.md) | Fixed |
| [`may-wipe` let the last copies of a stopped presolve's outputs go](a-stopped-presolves-outputs-were-not-copied.md) | Fixed |
| [A stopped `solve` showed a tree and a bound that it had not saved](a-stopped-solve-showed-what-it-had-not-saved.md) | Fixed |
| [An empty machine at a moved keeper's address was taken for that keeper, wiped](a-stranger-at-a-moved-keepers-address.md) | Fixed |
| [A Python `Study` replaced the user's layer](a-study-replaced-the-users-layer.md) | Fixed |
| [A blackout left a resumed job with no file](a-successor-was-left-with-no-file.md) | Fixed |
| [A queued job whose file was torn or deleted left the list without a word](a-torn-file-takes-a-queued-job-off-the-list.md) | Fixed |
| [A peer that mended a torn plan wrote older ledgers over newer ones](a-torn-plan-put-older-ledgers-back.md) | Fixed |
| [A plan that waited for its turn was only in memory, for minutes](a-waiting-plan-stays-off-the-disk.md) | Fixed |
| [A job or a tree was acknowledged while its file was in one site](acknowledged-with-its-file-in-one-site.md) | Fixed |
| [A keeper that nothing could reach kept its weight, since it answered at its old address](an-answer-from-an-old-address.md) | Fixed |
| [What an earlier release stored was not used whole](an-earlier-release-was-not-used-whole.md) | Fixed |
| [After `recover`, an export overwrote the last copy of a better tree](an-export-overwrote-a-better-one.md) | Fixed |
| [An export overwrote the last record of a higher bound](an-export-overwrote-a-higher-bound.md) | Fixed |
| [An idle peer that came back from a cut of 3 s made a sound planner throw its presolve away](an-idle-peer-ousted-a-sound-planner.md) | Fixed |
| [An export from before 0.5 could take the name from another branch of its line](an-old-export-follows-another-branch.md) | Fixed |
| [A stored job whose file began with `SECTION StartTree` could not be read](an-old-jobs-start-had-a-longer-name.md) | Fixed |
| [A peer of 0.2 at a new address could not join an upgraded fleet](an-old-peer-at-a-new-address-stayed-alone.md) | Fixed |
| [A restore from hard links passes for the disk if a release before 0.5 has run on it since](an-old-release-covers-up-a-restore.md) | Fixed |
| [An output destroyed the user's own layers](an-output-destroyed-the-users-layers.md) | Fixed |
| [An output replaced whatever the guard did not know](an-output-replaced-what-the-guard-did-not-know.md) | Fixed |
| [An output to `/dev/stdout` emptied the file behind it](an-output-to-a-descriptor-emptied-its-file.md) | Fixed |
| [A deletion that no disk has yet frees the progress of the jobs before it](an-unsynced-forget-frees-a-lines-progress.md) | Fixed |
| [`solve` deleted its saved run while the answer was only in the page cache](answer-unsynced-when-the-save-goes.md) | Fixed |
| [A blackout could cost a whole presolve, or a whole search](blackout-loses-the-presolve.md) | Fixed |
| [Restored keepers took answers back, though machines that they knew held them](copies-overlooked-their-roster.md) | Fixed |
| [Frequent deaths kept a map from ever ending](deaths-keep-a-map-from-ending.md) | Fixed |
| [`saves --drop ""` deleted a saved run](empty-name-drops-a-saved-run.md) | Fixed |
| [A fleet refused to restore its own export](export-cannot-be-restored.md) | Fixed |
| [On a full disk, writing a plan destroyed the old plan of that name](failed-write-destroys-the-old-plan.md) | Fixed |
| [Peers whose disks took no writes deleted what their records still needed](failing-disks-delete-the-progress.md) | Fixed |
| [`forget` took the name of a job that was gone for the start of another's id](forget-took-a-name-for-an-id.md) | Fixed |
| [Forgetting a resumed job deleted the search of a site that was away](forgetting-cost-a-line-its-late-progress.md) | Fixed |
| [A site that had proved a job while it was away threw the proof away, if it heard of the deletion before the successor](forgetting-cost-a-line-its-late-proof.md) | Fixed |
| [Forgetting a resumed job deleted its progress before the successor had stored it](forgetting-costs-the-successor.md) | Fixed |
| [Peers that restarted on full disks could never make room](full-disks-could-not-restart.md) | Fixed |
| [A fleet that might go back took files whose new lines changed nothing](idle-lines-break-the-way-back.md) | Fixed |
| [A fresh `solve` that had done next to nothing deleted a better saved run](idle-run-deletes-saved-run.md) | Fixed |
| [Each kill lost the whole search for a certificate's lost part](kills-kept-a-certificate-from-ending.md) | Fixed |
| [A job was listed while its file was on no disk](listed-with-its-file-on-no-disk.md) | Fixed |
| [Four machines returned from a cut of 5 s as four others died, and the five refused](majority-returns-into-a-loss.md) | Fixed |
| [`may-wipe` counted deleted files, and those on hung disks](may-wipe-counted-from-memory.md) | Fixed |
| [`may-wipe` took older ledgers for a copy of a longer search](may-wipe-overlooked-a-longer-search.md) | Fixed |
| [`may-wipe --site` let the last copy of a file go, once its machine was off the list](may-wipe-overlooked-a-removed-machine.md) | Fixed |
| [`may-wipe` let the only copies of a search go](may-wipe-overlooked-a-search.md) | Fixed |
| [`may-wipe` let the last copy of a file go, if its peer could not read it just then](may-wipe-overlooked-files-that-could-not-be-read.md) | Fixed |
| [`may-wipe` said yes for a machine that was down, and held the last copy of a search](may-wipe-overlooks-a-dead-machines-search.md) | Fixed |
| [A full disk still destroyed a plan that could not be renamed over](mounted-file-lost-on-a-full-disk.md) | Fixed |
| [A fleet at `--protocol previous` took jobs that the previous release cannot read](new-files-break-the-way-back.md) | Fixed |
| [`export` and `init` did not sync the folder that they had just made](new-folder-is-not-synced.md) | Fixed |
| [After new keys, peers that started late dropped their searches](new-keys-made-a-site-drop-its-search.md) | Fixed |
| [Nobody called a seed that had just gone, so it founded a rival when it came back wiped](nobody-called-a-quiet-seed.md) | Fixed |
| [One disk from a backup voted, and a cancelled job ran again](old-disk-takes-a-read-back.md) | Fixed |
| [A plan that was written over an open GeoPackage was read as the old plan](old-log-corrupts-the-new-plan.md) | Fixed |
| [One peer's bad route moved the keepers' weight, and a well majority then needed an operator](one-flaky-machine-takes-the-quorum-along.md) | Fixed |
| [One job's record, damaged on most disks, stopped every job](one-lost-record-stopped-every-job.md) | Fixed |
| [A job that outgrew one machine before and after its restart was set aside](one-restart-ruled-out-all-peers-of-a-size.md) | Fixed |
| [A gateway believed a second restore on the answers that it got for the first](outsiders-were-asked-once-a-boot.md) | Fixed |
| [One failed read of a job's file hid it until the peer was restarted](passing-read-error-loses-the-file.md) | Fixed |
| [Peers showed different optimal trees of one job, and one was on a single disk](peers-showed-different-optimal-trees.md) | Fixed |
| [Python destroyed an earlier certificate before it had a new one](python-empties-the-certificates-folder.md) | Fixed |
| [A search that only one peer had the memory for lived on that peer alone](ready-peers-lack-the-progress.md) | Fixed |
| [The others pass `/readyz` before a returning machine has offered its longer search](ready-peers-overlook-a-longer-search.md) | Fixed |
| [A peer that lacked a whole search passed `/readyz`](ready-straight-after-a-cut.md) | Fixed |
| [`/readyz` let an operator take the quorum down, one peer at a time](ready-while-keepers-are-gone.md) | Fixed |
| [A peer with a damaged copy of a job's file passed `/readyz`](ready-without-the-file.md) | Fixed |
| [`recover` founded a new fleet beside the one survivor, which had missed a revocation](recover-overlooked-a-late-survivor.md) | Fixed |
| [Keys from before a site was added made the peers throw their identities away](rekey-from-a-backup-drops-the-keepers.md) | Fixed |
| [Resuming with a gap that was met dropped the saved search, and spoilt the certificate](resuming-within-the-gap-drops-the-search.md) | Fixed |
| [An honest planner's new job was acknowledged by a revoked machine, which read it, and afterwards nobody else could](revoked-machine-acknowledges-and-reads-a-new-job.md) | Fixed |
| [Revoking one machine of three brought back a cancelled job and a deleted one](revoking-a-machine-undoes-acknowledged-ends.md) | Fixed |
| [A job that stopped during an upgrade can show two lower bounds](rival-ends-show-two-bounds.md) | Fixed |
| [A few peers founded a fleet by themselves, and its jobs died with two of them](rival-founding-strands-a-job.md) | Fixed |
| [A proof after rounding deleted a saved run with a cheaper tree](rounded-proof-deletes-a-cheaper-save.md) | Fixed |
| [`may-wipe` counted a file that had rotted without a trace](silent-rot-counts-as-a-copy.md) | Fixed |
| [A search began again if the disks took over 6 s to hand back its plan](slow-boot-loses-the-search.md) | Fixed |
| [Small peers joined a fleet that had a large file, and the keepers could never change again](small-keepers-wedge-the-handover.md) | Fixed |
| [During an upgrade, small peers kept no copy of a large search](small-peers-kept-no-search-in-an-upgrade.md) | Fixed |
| [An output of solve overwrote its start](solve-overwrote-its-start.md) | Fixed |
| [Some restored disks were taken for the originals](some-restores-went-unnoticed.md) | Fixed |
| [`solve --resume` went back to a worse tree than the stopped run had printed](start-is-not-saved.md) | Fixed |
| [A `Study` wrote its instance and its answers in place](study-writes-in-place.md) | Fixed |
| [The page's plan of a rounded job could cost more than the figure beside it](the-page-kept-a-dearer-rounded-plan.md) | Fixed |
| [Behind one address, the page's cost went back](the-pages-cost-went-back.md) | Fixed |
| [A fleet that speaks version 9 keeps some of 0.2's faults](the-previous-protocol-keeps-its-faults.md) | Fixed |
| [Restores and purges went unnoticed, and restarts passed for restores](the-times-of-files-stood-for-a-disks-history.md) | Fixed |
| [A small peer whose plan was torn wrote less progress over its ledgers](torn-plan-takes-its-ledgers-along.md) | Fixed |
| [One site's torn records brought a forgotten job back](torn-records-brought-a-forgotten-job-back.md) | Fixed |
| [Peers with torn revocations let a revoked admin delete a job](torn-revocations-let-a-revoked-user-in.md) | Fixed |
| [A flipped bit in each of two old records stopped every job](two-damaged-records-stop-the-fleet.md) | Fixed |
| [Two peers shared a directory on NFS](two-peers-shared-a-directory-on-nfs.md) | Fixed |
| [One failed read cost a saved run its certificate so far](unread-fragments-are-given-up.md) | Fixed |
| [Peers that could not read their disks at one start came up as a new, empty fleet](unreadable-disks-are-taken-for-empty.md) | Fixed |
| [`what-if` deleted the original's saved run while its answer was in no file](what-if-deleted-the-originals-run.md) | Fixed |
| [`what-if` wrote the original's certificate over the variant's](what-if-wrote-the-originals-certificate.md) | Fixed |
| [Wiped seeds vouched for an empty list, though nothing was cut](wiped-seeds-found-before-they-are-called.md) | Fixed |

## Class 3: A security hole

| Bug | State |
|---|---|
| [Peers that have all missed a machine's revocation cannot tell it from the last of the fleet](a-thief-passes-for-an-operator.md) | Cannot be fixed |
| [A clock that went back between two `--rekey` undid a revocation](a-clock-that-went-back-reordered-the-keys.md) | Fixed |
| [After a revocation had failed, a name could be added again while its old token worked](a-failed-revocation-let-a-name-be-added-again.md) | Fixed |
| [A repeated `machine revoke` made every peer late, and so excused the one that was](a-repeated-revoke-made-every-peer-late.md) | Fixed |
| [After two `--rekey`s, a revocation missed the files of the first](a-second-rekeying-undid-a-revocation.md) | Fixed |
| [`revoke` from a backup missed a credential that followed a revocation which nobody had seen](a-token-follows-an-unseen-revocation.md) | Fixed |
| [Adding a user again left a token that only looked expired](adding-a-user-again-left-the-old-token.md) | Fixed |
| [A user who had had 115 tokens could not be revoked](an-often-renewed-user-could-not-be-revoked.md) | Fixed |
| [With the default flags, a revoked user downloaded every job from a peer that was cut off](cut-off-peer-serves-a-revoked-reader.md) | Fixed |
| [A peer whose disk hung never learnt of a revocation, dropped out of the fleet, and went on serving the revoked user](hung-disk-deafens-a-peer-to-revocations.md) | Fixed |
| [A user who is revoked between `--rekey` and the restart keeps her new file](new-keys-undo-a-revocation.md) | Fixed |
| [The command and Python sent their tokens to a revoked machine](old-client-file-hands-its-token-to-a-revoked-machine.md) | Fixed |
| [The fleet told Prometheus to scrape a revoked machine, and so to send it a token](prometheus-is-sent-to-a-revoked-machine.md) | Fixed |
| [`init --rekey` issued a working admin's file to a revoked user](rekey-brings-back-a-revoked-user.md) | Fixed |
| [A stranger who replayed an old revocation made `revoke` fail](replayed-revocation-blocks-new-ones.md) | Fixed |
| [`revoke` from a backup succeeded, and missed a token that a fast clock had issued](revoke-misses-a-token-from-a-fast-clock.md) | Fixed |
| [In a fleet of one site, a revoked admin ran `recover` at a peer that was cut off, and then deleted a job everywhere](revoked-admin-recovers-and-deletes.md) | Fixed |
| [A revoked machine deleted proved jobs from the whole fleet, through any peer that had missed its revocation](revoked-machine-deletes-a-job.md) | Fixed |
| [A revoked machine added an address of its own to every peer's list of machines, and so to Prometheus' targets](revoked-machine-edits-the-list.md) | Fixed |
| [The revoked shared token still read at a peer that missed the revocation and was cut off](revoked-shared-token-reads-at-a-cut-off-peer.md) | Fixed |
| [A revoked user cancelled, deleted and submitted jobs, at peers that had missed the revocation](revoked-user-changes-a-job.md) | Fixed |
| [`user revoke shared` succeeded, and a shared token that had been changed went on working](revoking-shared-misses-a-changed-token.md) | Fixed |
| [A peer whose machine had been suspended did not know that it had stood still, and obeyed a user who was revoked meanwhile](suspended-peer-obeys-a-revoked-user.md) | Fixed |
| [The manual's way to change the shared token left the old one at machines with their own files](the-manual-left-the-old-shared-token.md) | Fixed |
| [`revoke --unlisted` counted a peer of 0.2, which went on obeying the user](unlisted-revoke-succeeds-at-peers-that-ignore-it.md) | Fixed |
| [Unread columns travelled with the job](unread-columns-travelled-with-the-job.md) | Fixed |

## Class 4: A crash, a hang, or memory without bound

| Bug | State |
|---|---|
| [A blackout that also costs one disk of three, or one site's disks of two, needs an operator](a-blackout-and-a-wipe-need-an-operator.md) | Cannot be fixed |
| [One blow that takes 8 of the 15 keepers stops a fleet of any size](a-blow-takes-most-keepers.md) | Open |
| [A dense town with a reach and revenue gains its bound slowly](a-dense-town-with-revenue-gains-its-bound-slowly.md) | Open |
| [A map of over 1,000 sites whose capacities no plan keeps runs until its limit](a-large-hopeless-map-never-ends.md) | Open |
| [A bare majority refuses if the machine of one of its keepers has just rebooted](a-rebooted-keeper-makes-no-bare-majority.md) | Cannot be fixed |
| [A refused upload that is not a large job is never swept](a-refused-small-file-is-never-swept.md) | Open |
| [A peer reads a stopped job's plan from its disk though it has no room for it](a-shrunken-peer-reads-a-stopped-jobs-plan.md) | Open |
| [A forged certificate can make the checker copy a wide clause at each edit](folds-copy-a-wide-clause.md) | Open |
| [Each forgotten job keeps a small file, and up to 0.7 KB of every peer's memory](forgotten-jobs-leave-their-records.md) | Open |
| [In sites of 3, 3 and 1, four machines of seven may be no quorum](uneven-sites-outweigh-a-majority.md) | Cannot be fixed |
| [A ballot outlasted a read on slow disks](a-ballot-outlasted-a-read-on-slow-disks.md) | Fixed |
| [An upload that broke off kept its memory, and its user's share](a-broken-upload-kept-memory-and-share.md) | Fixed |
| [The record of an upload that broke off stayed for good](a-broken-uploads-record-stays.md) | Fixed |
| [Asking for one job's certificate set another job aside](a-certificate-set-another-job-aside.md) | Fixed |
| [An import that fitted the peer was refused for good](a-crowded-import-is-called-too-large.md) | Fixed |
| [A curve that runs out of memory may show no points](a-curve-short-of-memory-shows-no-points.md) | Fixed |
| [A dense town with no exchange had no bound](a-dense-town-with-no-exchange-had-no-bound.md) | Fixed |
| [The page could not ban or force some drops](a-drop-was-not-found-by-its-site.md) | Fixed |
| [The end of a job that its peer can only just read is never shown](a-failed-job-that-barely-fits-is-never-shown.md) | Fixed |
| [A site's first cut had a dead arc, and a build with assertions panicked](a-first-cut-had-a-dead-arc.md) | Fixed |
| [An upload that broke off after a change of keepers stayed on the list](a-floor-outlives-a-broken-upload.md) | Fixed |
| [A forced route that was cut off named a vertex that the planner never made](a-forced-route-named-a-vertex-of-its-own.md) | Fixed |
| [A free cable with no place panicked the plan](a-free-cable-with-no-place-panicked.md) | Fixed |
| [A peer whose disk is full keeps every new file in memory](a-full-disk-fills-the-memory.md) | Fixed |
| [A peer whose disk is full claims presolves and never starts them](a-full-disk-holds-an-easy-job-up.md) | Fixed |
| [A helper rebuilt a place's chains, and the job failed](a-helper-rebuilt-a-places-chains.md) | Fixed |
| [A job was set aside for a cursor that a cancelled job had left](a-job-was-blamed-for-an-idle-cursor.md) | Fixed |
| [A job was set aside for the memory of the job before it](a-job-was-blamed-for-the-last-ones-cursor.md) | Fixed |
| [A KML number was text under its shown name](a-kml-number-was-text-under-its-shown-name.md) | Fixed |
| [Full disks could not forget a large job that had been resumed](a-large-tree-kept-full-disks-from-forgetting.md) | Fixed |
| [Under a limit on addresses, a peer of many threads fails a job that fits its memory](a-limit-on-addresses-fails-jobs-that-fit.md) | Fixed |
| [A long reach stalled in probing, and outlived its cancel](a-long-reach-stalled-and-outlived-its-cancel.md) | Fixed |
| [A million premises with revenues in cents were refused](a-million-revenues-were-refused.md) | Fixed |
| [A solve under a limit on memory aborted now and then as a thread began](a-new-thread-aborted-a-solve.md) | Fixed |
| [A peer that booted before its name server exited with the code that no supervisor restarts](a-passing-fault-ended-a-peer-for-good.md) | Fixed |
| [A pause threw a nested solver away](a-pause-throws-a-nested-solver-away.md) | Fixed |
| [A peer that once had no threads to spare could never list a tree again](a-peer-lost-its-thread-pool-for-good.md) | Fixed |
| [A peer never got ready, over an infeasible job whose file was lost](a-peer-owed-a-verdict-that-it-could-not-check.md) | Fixed |
| [A peer whose limit on data leaves no room for one job's file aborts at every start](a-peer-short-of-memory-aborts-at-every-start.md) | Fixed |
| [A region that fell into many pieces showed a bound of 0 for minutes](a-piece-waited-and-no-bound-showed.md) | Fixed |
| [A plan of over 2 GiB panicked as a GeoPackage](a-plan-over-2-gib-panicked.md) | Fixed |
| [A poll took a keeper's old boot for its new one, and its peer refused for ever](a-poll-took-an-old-boot-for-a-new-one.md) | Fixed |
| [A job that most disks had lost stayed refused after it was proved](a-proof-did-not-reach-a-lost-jobs-floor.md) | Fixed |
| [Recovered peers were never ready, and could not retire the site that was lost](a-recovered-fleet-was-never-ready.md) | Fixed |
| [A region's curve ended long after its time limit](a-regions-curve-ended-long-after-its-limit.md) | Fixed |
| [A file that could not cross kept `submit` waiting](a-repeated-submission-queued-afresh.md) | Fixed |
| [A bare majority waited for an operator if one of its peers had just been restarted](a-restarted-keeper-made-no-bare-majority.md) | Fixed |
| [A rounded file took up to twice the memory that was predicted for it](a-rounded-file-outgrew-its-room.md) | Fixed |
| [A row of large stars stood still](a-row-of-stars-stood-still.md) | Fixed |
| [The room for a rule's costs was judged by the plain tree, or by floats](a-rule-has-no-room-for-its-costs.md) | Fixed |
| [A protected city had no plan for minutes, and a region with capacities no bound](a-rule-shows-nothing-for-minutes.md) | Fixed |
| [A site that lost keys had added ended every peer for good](a-site-from-lost-keys-ended-every-peer.md) | Fixed |
| [One site with hundreds of drops kept presolve from ending](a-site-with-many-drops-stood-still.md) | Fixed |
| [A batch was refused for want of a quorum while the fleet was taking it](a-slow-disk-fails-a-batch.md) | Fixed |
| [Small peers took a country's areas, outgrew them, and took them again](a-small-helper-outgrows-an-area.md) | Fixed |
| [A small peer of many threads outgrows its memory on another peer's tasks](a-small-helper-outgrows-its-memory.md) | Fixed |
| [A small peer fetched a stopped job's plan that it had no room for](a-small-peer-fetched-a-stopped-jobs-plan.md) | Fixed |
| [A crashed node's lock made a Slurm site start with empty directories](a-stale-lock-started-a-slurm-site-empty.md) | Fixed |
| [A floor that nobody could reach stopped the handovers of a mixed fleet](a-stranded-floor-wedges-a-mixed-fleet.md) | Fixed |
| [Beside a job that must run alone, a lighter job could wait for ever](a-suspect-never-ends-its-turn.md) | Fixed |
| [A town with duct, a reach and no exchange stood still](a-town-with-duct-stands-still.md) | Fixed |
| [A tree whose bytes were those of a stub was never shown](a-tree-that-spelt-the-stub-was-never-shown.md) | Fixed |
| [Clients timed a whole call, so a slow line or a large job never got its answer](a-whole-call-was-timed.md) | Fixed |
| [A town with a wide reach waited for an ascent](a-wide-reach-waits-for-an-ascent.md) | Fixed |
| [A long road that wound evenly overflowed the stack of `import`](a-winding-road-overflowed-the-stack.md) | Fixed |
| [No job could be forgotten once a submission had taken the disks' last inodes](a-witness-used-up-the-spare-room.md) | Fixed |
| [One reader made a peer refuse others' requests, and stop keeping its list of machines](abandoned-reads-fill-the-queue.md) | Fixed |
| [A job whose upload broke off was listed for ever if it had a time limit](an-ended-broken-upload-haunts-the-list.md) | Fixed |
| [An import that a small peer used to serve was refused now and then](an-import-at-the-edge-of-its-memory.md) | Fixed |
| [A peer that could not read an ended job's record refused the job for good](an-unreadable-record-hides-its-tree.md) | Fixed |
| [A disk's error at `--tls-cert` or `--tls-key` gave the exit code that no supervisor restarts](an-unreadable-tls-file-ended-a-peer-for-good.md) | Fixed |
| [A job whose upload broke off was listed for ever, and `status` and `export --all` failed from then on](broken-upload-haunts-the-fleet.md) | Fixed |
| [A small peer that was asked for a certificate searched far past its memory](certificate-outgrows-memory.md) | Fixed |
| [A certificate stayed at `searching` for good if its collector could not start a thread](certificate-waits-for-a-thread.md) | Fixed |
| [A thousand certificates left a peer with no file descriptor](certificates-use-up-the-descriptors.md) | Fixed |
| [A certified job ended `failed` if the proof of its presolve was over 256 MiB](certified-plan-too-large.md) | Fixed |
| [A job that only its challenger could end ran for ever beside others](challengers-starve-among-many-jobs.md) | Fixed |
| [A small certificate made `check` take gigabytes](contraction-memory-bomb.md) | Fixed |
| [One dual took `check` the square of a hub's edges](dead-ends-took-the-square-of-a-hub.md) | Fixed |
| [One very dear tariff and one very cheap made an import run for ever](dear-tariff-loops-the-import.md) | Fixed |
| [A search that kept killing peers of many threads was never set aside](deaths-on-many-threads-were-not-counted.md) | Fixed |
| [A solve that was short of memory lost its answer while it drew the plan](drawing-a-plan-cost-the-answer.md) | Fixed |
| [One planner blocked everyone's submissions, with uploads that dripped](dripping-upload-blocks-every-submission.md) | Fixed |
| [An easy job stayed queued for as long as two jobs with large files ran](easy-job-starves-behind-held-files.md) | Fixed |
| [With long existing cable, probing took minutes on one thread, and then gave up](existing-cable-made-probing-quadratic.md) | Fixed |
| [An operator waited the promised 15 s between two steps, and the fleet lost its quorum](fifteen-seconds-are-too-few.md) | Fixed |
| [One step of the flow bound took a peer past its `--memory`](flow-tables-outgrew-the-memory.md) | Fixed |
| [Each forgotten job kept 5 KB of every peer's memory](forgotten-jobs-fill-the-memory.md) | Fixed |
| [A peer that started on a full disk exited](full-disk-ends-a-start.md) | Fixed |
| [A peer whose disk was full exited when a site was added](full-disk-exits-on-a-new-site.md) | Fixed |
| [With many groups along a road, a solve ran far past its time limit](groups-delay-the-stop.md) | Fixed |
| [On a fleet, a fine mesh could panic in every round and never end](helpers-numbered-junctions-otherwise.md) | Fixed |
| [A stopped job whose file was lost everywhere kept a peer from being ready](hollow-job-never-stores-its-progress.md) | Fixed |
| [A peer whose writes hung stopped searching and answering, and would not exit](hung-write-freezes-the-peer.md) | Fixed |
| [An import of 1 MB took a peer far past its memory](import-outgrows-memory.md) | Fixed |
| [An upload that does not compress took a peer past its memory](incompressible-upload-outgrows-memory.md) | Fixed |
| [A small job ended `failed` because other jobs' plans filled the peers](innocent-job-set-aside.md) | Fixed |
| [A fleet never formed if the names in `--join` resolved only after the start](join-names-that-resolve-late.md) | Fixed |
| [Some hundreds of hard jobs made a well fleet refuse for want of a quorum](large-batch-stalls-the-fleet.md) | Fixed |
| [A large place with a reach never converged](large-places-never-converged.md) | Fixed |
| [One line of a legend made `what-if` take 173 MB for three edges](legend-makes-a-variant-large.md) | Fixed |
| [A listing ran on for over a minute past its time limit](listing-ignores-the-stop.md) | Fixed |
| [A peer that had lost the added sites asked for them at one start only](lost-sites-were-asked-for-only-once.md) | Fixed |
| [Many roots flooded the routes in turn](many-roots-flooded-the-routes-in-turn.md) | Fixed |
| [Many threads that began together, or one long step, took a peer past its `--memory`](many-threads-start-past-the-memory.md) | Fixed |
| [`check` kept a copy of the graph for each `Detach`](moved-pieces-kept-their-memory.md) | Fixed |
| [A disk with no room for a job's file passed `/readyz`, and became a keeper](nearly-full-disk-counts-as-well.md) | Fixed |
| [Three kinds of upload took far more memory to read than their room](odd-files-outgrow-their-room.md) | Fixed |
| [One planner's batch kept every other planner out](one-batch-keeps-other-users-out.md) | Fixed |
| [One read that hung kept every peer unready](one-hung-read-kept-every-peer-unready.md) | Fixed |
| [After a restart, a fleet of one site refuses a job for good](one-site-waits-for-a-second.md) | Fixed |
| [One user's batch kept another off the links](one-users-batch-kept-another-off-the-links.md) | Fixed |
| [Very many parallel edges kept a trivial file busy for two minutes](parallel-edges-hang-the-first-tree.md) | Fixed |
| [Peers that had each aborted once passed an easy job to and fro](peers-pass-a-presolve-to-and-fro.md) | Fixed |
| [Asking for a large plan took a peer past its memory](plan-of-an-ordinary-file-outgrows-memory.md) | Fixed |
| [Four abandoned requests for a plan stopped all submissions](plan-wedges-submissions.md) | Fixed |
| [The check of probing kept every clause that was gone](probing-kept-dead-clauses.md) | Fixed |
| [Pruning a deep tree took a minute, and no stop reached it](pruning-ignores-the-stop.md) | Fixed |
| [Behind one address, Python waited ten minutes for a peer that froze while it collected a certificate](python-waited-for-a-frozen-collector.md) | Fixed |
| [Decoding a certificate took time by the square of its length](quadratic-decoding.md) | Fixed |
| [One reader kept every other client from a peer, even after being revoked](reader-locks-everyone-out.md) | Fixed |
| [One user's many requests outgrew the memory, and kept others waiting](requests-at-once-outgrow-memory.md) | Fixed |
| [A fine mesh whose root was restored did not get back to its bound](restored-mesh-never-got-back.md) | Fixed |
| [`check` took the square of the refuted children of a node](retracting-took-the-square.md) | Fixed |
| [`revoke` hung if the disk of the peer that it asked did](revoke-hung-with-its-peers-disk.md) | Fixed |
| [Drawing a plan with rings took the square of its sites](second-routes-took-the-square-of-the-sites.md) | Fixed |
| [On disks that took 1.7 s to sync, a running job could never be read](slow-disks-refuse-while-ready.md) | Fixed |
| [Small certificates of rings and exchanges took much memory](small-certificates-took-much-memory.md) | Fixed |
| [A solve that outgrew its memory aborted, though it had a tree](solve-aborted-with-its-tree.md) | Fixed |
| [An instance with nothing to serve panicked if it was given a start](start-with-no-terminals-panics.md) | Fixed |
| [A peer that started, or caught up, read every stopped job's plan at once](stopped-jobs-outgrow-memory.md) | Fixed |
| [The cover bound's first node asked for half of the room that it takes](the-covers-first-node-asked-for-half-its-room.md) | Fixed |
| [The page kept asking for what did not fit in memory](the-page-asked-again-for-what-did-not-fit.md) | Fixed |
| [The page timed a whole call, so on a slow line it never showed the jobs](the-page-timed-a-whole-call.md) | Fixed |
| [The upgrade took a disk's last inodes, and no job could then be forgotten](the-upgrade-took-the-last-inodes.md) | Fixed |
| [A peer panicked when its machine had no thread to give, and exited with the code for a wrong setting](thread-shortage-kills-a-leaf.md) | Fixed |
| [A thread waited for a task that it was in the middle of](thread-waited-for-its-own-task.md) | Fixed |
| [A peer whose revocations were torn exited for good, if a site had been added](torn-revocations-lost-an-added-site.md) | Fixed |
| [Touching areas to avoid stalled an import](touching-areas-to-avoid-stall-an-import.md) | Fixed |
| [Every ended job's tree stayed in every peer's memory](trees-of-ended-jobs-fill-the-memory.md) | Fixed |
| [Two keepers that had moved were heard in turn, and never taken in](two-moved-keepers-were-heard-in-turn.md) | Fixed |
| [Two peers that beat in step swapped a lighter job, which hardly advanced](two-peers-swap-a-lighter-job.md) | Fixed |
| [A peer with no memory for two rounds of tiles spun](two-rounds-without-room-spin.md) | Fixed |
| [Two Slurm jobs of one site chose the same data directory](two-slurm-jobs-chose-one-directory.md) | Fixed |
| [Tables of variants stalled a peer's whole API](variants-stall-the-whole-api.md) | Fixed |
| [A what-if request took a peer to three times its memory](what-if-outgrows-memory.md) | Fixed |
| [Wide sheets of tariffs held a peer's threads for minutes](wide-tariffs-block-every-import.md) | Fixed |
| [Workers that asked for room together began again for ever](workers-steps-passed-for-requests.md) | Fixed |

## Class 5: Any other broken promise, or a fault of a test

| Bug | State |
|---|---|
| [A backup by hard links just before the upgrade makes every disk a copy](a-backup-by-links-passes-for-a-restore.md) | Cannot be fixed |
| [With no capacities, a later quarter moves a built customer to another exchange, and says nothing](a-built-customer-changes-its-exchange-unsaid.md) | Open |
| [A built drop that passes over a neighbour makes both sites `exposed`](a-built-drop-over-a-neighbour-exposes-both.md) | Open |
| [A peer that is cut off still shows a job that the rest has forgotten](a-cut-off-peer-shows-a-forgotten-job.md) | Cannot be fixed |
| [A prize just under the limit fails a job with capacities](a-dear-prize-fails-a-job-with-capacities.md) | Open |
| [A cancel that was under way replaces a `time_limit` that was shown](a-late-cancel-replaces-a-time-limit.md) | Open |
| [Beside another user's batch, a map gets only three quarters of its due of large machines](a-map-borrows-too-little-of-a-large-machine.md) | Open |
| [A peer that restarts beside a long batch falls ever further behind](a-peer-that-restarts-beside-a-batch-falls-behind.md) | Open |
| [A plan without its instance can start dearer, under a rule](a-plan-alone-starts-dearer-under-a-rule.md) | Open |
| [On millions of edges `solve` can end more than a second after a signal](a-signal-ends-a-huge-run-late.md) | Cannot be fixed |
| [A `Study` refuses a variant that outgrows the unit of its first plan](a-variant-cannot-outgrow-the-unit-of-its-study.md) | Open |
| [While a new answer waits for its file's second copy, the last one is refused too](a-waiting-answer-hides-the-last.md) | Open |
| [An easy job in the middle of a fresh batch of smaller files waits for the others to be tried](an-easy-job-hides-in-a-batch.md) | Cannot be fixed |
| [A tree of the same cost replaces the start that a job has shown](an-equal-tree-replaces-a-start.md) | Open |
| [With protection, an exchange's drop may be drawn from its middle](an-exchanges-drop-is-drawn-from-its-middle.md) | Open |
| [A wiped peer with a file from before `site add` can take itself for a fleet of one site](an-old-file-makes-a-fleet-of-one-site.md) | Cannot be fixed |
| [With no times of birth and a dead machine, the upgrade from 0.4 waits for an operator](an-upgrade-without-births-passes-for-a-restore.md) | Cannot be fixed |
| [A certificate can take the checker its length times the graph's size](checking-takes-length-times-size.md) | Cannot be fixed |
| [Peers that missed a machine's revocation together drop a search that was all their own](late-peers-drop-their-own-search.md) | Open |
| [Peers that are starved of CPU refuse for too long](starved-peers-refuse-for-too-long.md) | Cannot be fixed |
| [An expected failure's backtrace was counted as another test's memory](a-backtrace-counted-as-the-checkers-memory.md) | Fixed |
| [A ban that breaks a ring is a proved saving](a-ban-that-breaks-a-ring-is-a-saving.md) | Fixed |
| [One user's batch of maps takes the helpers that another user's map is due](a-batch-of-maps-takes-another-users-helpers.md) | Fixed |
| [A batch slowed down for good](a-batch-slowed-down-for-good.md) | Fixed |
| [A batch was half submitted](a-batch-was-half-submitted.md) | Fixed |
| [On a slow line a batch's probes took the place of its files, and an upload that broke late was not sent again](a-batchs-probes-filled-its-line.md) | Fixed |
| [After a blackout, a small peer refused for good a file that the fleet takes](a-blackout-made-a-file-too-large.md) | Fixed |
| [A blank `location_id` was refused as a repeat](a-blank-address-id-was-a-repeat.md) | Fixed |
| [A body that lacked the hash in its header became a job](a-body-with-the-wrong-hash-became-a-job.md) | Fixed |
| [A budget of `60.250` was refused on a map that costs 200](a-budget-of-60-250-was-refused.md) | Fixed |
| [A built drop lost its site](a-built-drop-lost-its-site.md) | Fixed |
| [A busy fleet took twice as long as 0.4 to leave a blackout](a-busy-fleet-was-slow-to-leave-a-blackout.md) | Fixed |
| [On a busy machine, a peer grew by more than its test allowed](a-busy-peer-grows-by-a-mebibyte.md) | Fixed |
| [A busy planner lost its job to its deputy](a-busy-planner-lost-its-job-to-its-deputy.md) | Fixed |
| [A certificate that can never come passed for an outage](a-certificate-that-cannot-come-passed-for-an-outage.md) | Fixed |
| [A certificate's preamble took the room that answers need](a-certificates-preamble-filled-the-disk.md) | Fixed |
| [Exports gained a field, and kept their format's number](a-changed-export-kept-its-number.md) | Fixed |
| [The simulator demanded that a job stay forgotten when no disk held its deletion](a-check-demanded-a-deletion-that-no-disk-held.md) | Fixed |
| [The simulator lost sight of a copy that had outlived damage to its disk](a-check-lost-sight-of-a-copy.md) | Fixed |
| [A job that was placed in another site could wait two seconds for its file](a-claim-overtook-its-job-at-the-gateway.md) | Fixed |
| [A machine that was cloned from another's whole disk shared its identity](a-cloned-disk-shares-its-identity.md) | Fixed |
| [A cold copy replaced an area's solver](a-cold-copy-replaced-an-areas-solver.md) | Fixed |
| [Behind one address, a command stays with a peer that is cut off](a-command-stays-with-a-cut-off-peer.md) | Fixed |
| [A directory that was copied to a new address left a dead machine on the list](a-copied-directory-leaves-a-dead-machine.md) | Fixed |
| [A copied directory believed that it had missed a machine's revocation](a-copied-disk-took-itself-for-late.md) | Fixed |
| [The exports of a job and of its restored copy made two jobs](a-copys-export-makes-a-twin.md) | Fixed |
| [A country had no tree at its time limit, and then took minutes to end](a-country-at-its-time-limit-had-no-tree.md) | Fixed |
| [A crash took back a bound that `solve` had shown, and a draft that it had made](a-crash-takes-back-a-shown-bound.md) | Fixed |
| [A curve failed where the capacities added up, but not all premises fitted](a-curve-failed-where-not-all-fitted.md) | Fixed |
| [A curve misread its flags](a-curve-misread-its-flags.md) | Fixed |
| [A curve outran its time limit](a-curve-outran-its-time-limit.md) | Fixed |
| [A cut left the job of a proof's gaps in the fleet](a-cut-left-the-job-of-a-proofs-gaps.md) | Fixed |
| [A test took one run's longest wait in a cut for a certainty](a-cuts-longest-wait-was-one-draw.md) | Fixed |
| [A budget that Python had computed was refused](a-decimal-budget-was-refused.md) | Fixed |
| [The simulator holds the fleet to a deletion that damage took from every disk](a-deletion-that-no-disk-kept.md) | Fixed |
| [A deputy lacked its planner's outputs, and ran a city beside the country](a-deputy-lacked-its-planners-outputs.md) | Fixed |
| [A deputy took over from a planner that was verifying a tree](a-deputy-took-over-from-a-live-planner.md) | Fixed |
| [A long download that breaks off is not tried again](a-download-that-breaks-off-is-not-tried-again.md) | Fixed |
| [A plan's two layers were refused where a drop stops short of its site](a-drop-that-stops-short-parted-a-plans-layers.md) | Fixed |
| [A forgotten job's file stayed on a disk that had failed for a moment](a-failed-deletion-was-not-repeated.md) | Fixed |
| [A file that packs to over 1 GiB was never stored](a-file-over-a-gibibyte-was-never-stored.md) | Fixed |
| [A file picker closed the form for a new job](a-file-picker-closed-the-form.md) | Fixed |
| [A file that had lent a damaged piece still counted as sound](a-file-that-lent-a-damaged-piece-counted-as-sound.md) | Fixed |
| [A filtered plan in two layers was refused](a-filtered-plan-in-two-layers-was-refused.md) | Fixed |
| [A fleet did not say that its capacities left a job without a plan](a-fleet-did-not-say-why-there-is-no-plan.md) | Fixed |
| [A forgotten job passed for an outage](a-forgotten-job-passed-for-an-outage.md) | Fixed |
| [A fleet that is founded while peers stall has too few keepers at first](a-founding-leaves-out-stalled-peers.md) | Fixed |
| [A plan that costs nothing may be left unproved](a-free-plan-is-left-unproved.md) | Fixed |
| [Behind one address, a frozen peer's handshake is waited for](a-frozen-handshake-is-waited-for.md) | Fixed |
| [A peer that started with its fleet stayed alone for seven seconds](a-gateway-is-left-alone-at-the-start.md) | Fixed |
| [A large site's gateway can stand in for a keeper, so that the keepers change once more](a-gateway-stands-in-for-a-keeper.md) | Fixed |
| [A job that was handed on before its summary arrived waited for a rescue](a-gift-before-its-summary-was-dropped.md) | Fixed |
| [A job of high priority got only about half of a small peer](a-heavy-job-gets-half-of-a-small-peer.md) | Fixed |
| [Where jobs outnumbered a peer's threads, a job of high priority had only one of them](a-heavy-job-keeps-one-thread.md) | Fixed |
| [On millions of edges `solve` ended more than a second after its time limit, and `estimate` 14 s after](a-huge-file-ends-late.md) | Fixed |
| [A disk that hung was given 64 threads, and its fleet was too slow to change keepers](a-hung-disk-took-every-thread.md) | Fixed |
| [During an upgrade, a job that no peer can do may wait to be set aside](a-job-waits-for-the-keepers-to-be-upgraded.md) | Fixed |
| [A job that had lost its file barred its own export, and nothing said how to go on](a-job-without-its-file-barred-its-export.md) | Fixed |
| [A job's `seconds` went back](a-jobs-seconds-went-back.md) | Fixed |
| [After a blackout, a keeper could send long votes abroad for a moment](a-keeper-sends-long-votes-after-a-blackout.md) | Fixed |
| [A KML's hidden folder was read with no word of that](a-kmls-hidden-folder-was-read-unsaid.md) | Fixed |
| [A large city showed no tree](a-large-city-showed-no-tree.md) | Fixed |
| [A large machine that only helped served one planner for good](a-large-helper-served-one-planner-for-good.md) | Fixed |
| [A large job that had ended kept a peer from being ready](a-large-job-that-had-ended-kept-a-peer-from-being-ready.md) | Fixed |
| [One finely drawn outline kept `import` busy for minutes](a-large-outline-took-minutes.md) | Fixed |
| [A large site kept a country's file from its own gateway](a-large-site-kept-a-file-from-its-gateway.md) | Fixed |
| [A large submission was sent to one peer after another](a-large-submission-went-to-every-peer.md) | Fixed |
| [A KML's late declaration crashed the import](a-late-declaration-crashed-the-import.md) | Fixed |
| [A layer in UTF-16 was said to have no sites](a-layer-in-utf-16-had-no-sites.md) | Fixed |
| [A planner that was a leaf found helpers in one site only](a-leaf-found-helpers-in-one-site.md) | Fixed |
| [A line was drawn on to its town without a word](a-line-was-drawn-on-unsaid.md) | Fixed |
| [A job whose record was damaged on every disk could not be forgotten](a-lost-job-could-not-be-forgotten.md) | Fixed |
| [A machine with a presolve on all its threads looked idle](a-machine-with-a-presolve-looked-idle.md) | Fixed |
| [The simulator caught a missing checksum only by luck](a-missing-checksum-went-unnoticed.md) | Fixed |
| [A dead machine left the list when a live one moved to its address](a-moved-machine-hid-a-dead-one.md) | Fixed |
| [A peer that had moved took its own last boot for a twin, and the fleet needed an operator](a-moved-peer-took-its-ghost-for-a-twin.md) | Fixed |
| [A job's name broke the plot of variants](a-name-broke-a-plot.md) | Fixed |
| [A name that looks like an id is not found](a-name-that-looks-like-an-id-is-not-found.md) | Fixed |
| [A `recover` that was not needed passed a half-filled disk for a full one](a-needless-recovery-ended-a-refill.md) | Fixed |
| [With a reach, one site's new drop did not serve its neighbours](a-neighbours-drop-serves-nobody.md) | Fixed |
| [A peer waited for a file that its new feeder had already](a-new-feeder-offered-nothing.md) | Fixed |
| [A peer that became a leaf while it caught up stayed unready](a-new-leaf-waits-for-a-checkpoint.md) | Fixed |
| [A new fleet of one that moves in its first moment waits for its old address](a-new-peer-waits-for-its-old-address.md) | Fixed |
| [A road's new surface refused a plan from 0.4](a-new-surface-refused-an-older-plan.md) | Fixed |
| [A peer that had been paused advised `gridwise recover`, while every keeper lived](a-paused-peer-advised-a-recovery.md) | Fixed |
| [A peer took two beats or more to leave a search for a root](a-peer-took-two-beats-to-leave-a-search.md) | Fixed |
| [A peer waited for ever to store the end of a job whose file was lost](a-peer-waits-to-store-an-end-without-a-file.md) | Fixed |
| [A penalty that no plan needs refused a map with sites](a-penalty-overflowed-the-tolls.md) | Fixed |
| [A penalty with which the tolls just fit refused a map](a-penalty-that-just-fits-refuses-a-map.md) | Fixed |
| [Beside a penalty, a curve lost its points](a-penalty-took-the-points-of-a-curve.md) | Fixed |
| [A phase that served nobody was refused if its layers were two files](a-phase-in-layers-that-served-nobody-is-refused.md) | Fixed |
| [A first phase that had served nobody was refused as cables alone](a-phase-that-served-nobody-was-refused.md) | Fixed |
| [A plan as a Shapefile was taken for one from 0.3](a-plan-as-a-shapefile-was-taken-for-an-old-one.md) | Fixed |
| [A plan had cables of no length](a-plan-had-cables-of-no-length.md) | Fixed |
| [A plan between towns lacked its capacities](a-plan-of-towns-lacked-its-capacities.md) | Fixed |
| [A presolve that was passed on did not know where its file was](a-presolve-that-was-passed-on-had-no-file.md) | Fixed |
| [A peer that fetched a job's answer made the job unreadable](a-refill-made-a-job-unreadable.md) | Fixed |
| [A refused import left a user's cells in the peer's log](a-refusal-left-cells-in-the-log.md) | Fixed |
| [A refused cancellation cancelled](a-refused-cancel-cancelled.md) | Fixed |
| [Under a `ulimit`, a solve by areas that ran short of memory ended as `failed`](a-refused-stack-fails-a-country.md) | Fixed |
| [A thread that the machine refused was a panic](a-refused-thread-was-a-panic.md) | Fixed |
| [A job's record gained a field, and kept the number of 0.4's format](a-released-format-changed-under-its-number.md) | Fixed |
| [After a blackout, peers at new addresses did not call the one seed that was up](a-remembered-seed-is-not-dialled.md) | Fixed |
| [A `restore` that is repeated before its first try is acknowledged makes a second job](a-repeated-restore-makes-a-second-job.md) | Fixed |
| [After a restart of every peer, answers waited for files that one site held](a-restart-makes-answers-wait-for-files.md) | Fixed |
| [A file in pieces under zstd was taken for a small job](a-restored-country-was-taken-for-a-small-job.md) | Fixed |
| [After a stopped job was restored, `may-wipe` never said yes for a machine that was down](a-restored-job-barred-a-dead-machines-wipe.md) | Fixed |
| [A restored job got a second successor](a-restored-job-got-a-second-successor.md) | Fixed |
| [A resumed endgame sought the same cuts again](a-resumed-endgame-sought-the-same-cuts.md) | Fixed |
| [A variant that is tried again on the page is two jobs](a-retried-variant-is-two-jobs.md) | Fixed |
| [A retry with a ticket from before an upgrade was refused](a-retry-across-an-upgrade-was-refused.md) | Fixed |
| [A submission that was retried across the upgrade made a second job, or was refused](a-retry-across-the-upgrade-makes-a-twin.md) | Fixed |
| [A retry across an upgrade made a second job, if it had `round` and a huge prize](a-retry-with-a-huge-prize-makes-a-twin.md) | Fixed |
| [A retry with prizes and `round` became a second job after the upgrade](a-retry-with-rounded-prizes-made-a-twin.md) | Fixed |
| [While a large site returned, its relays were made keepers and then replaced again](a-returning-site-changed-its-keepers-twice.md) | Fixed |
| [A ring ended in the middle of a cable](a-ring-ended-in-the-middle-of-a-cable.md) | Fixed |
| [A ring of streets that a branch had cut off lowered a checked bound](a-ring-that-was-cut-off-lowered-a-bound.md) | Fixed |
| [A long ring took seven times the stated memory](a-rings-cuts-take-the-square-of-it.md) | Fixed |
| [A roll call took a live peer's new subtree for an orphan](a-roll-call-rescues-a-fresh-gift.md) | Fixed |
| [Four valid files with an Exchanges section ended in an inner failure](a-rules-solver-and-checker-differ.md) | Fixed |
| [Where memory was full, an easy job that had just made its plan could wait for minutes](a-search-that-is-sent-away-leaves-the-lines.md) | Fixed |
| [A second short outage ended an upload](a-second-outage-ended-an-upload.md) | Fixed |
| [Once all lists of machines agreed, a misspelt name got 503 for ever](a-settled-fleet-could-not-call-a-name-misspelt.md) | Fixed |
| [A site had the name of a joint](a-site-had-a-joints-name.md) | Fixed |
| [A site was labelled by a trench or a ring that was not its own](a-site-was-labelled-by-a-ring-it-did-not-have.md) | Fixed |
| [A peer that was too small to read a job's file could not list its edges](a-small-peer-lists-no-edges.md) | Fixed |
| [A small peer refused a job's variant or plan for good, though a larger one would serve it](a-small-peer-refused-a-variant-for-good.md) | Fixed |
| [A small upload waited behind a batch](a-small-upload-waited-behind-a-batch.md) | Fixed |
| [A sound certificate of 0.6 had too many layers](a-sound-certificate-had-too-many-layers.md) | Fixed |
| [A star with prizes and no root took the square of its size](a-star-with-prizes-took-the-square.md) | Fixed |
| [A plan that came through a pipe could no longer be a start](a-start-from-a-pipe-was-read-twice.md) | Fixed |
| [A start that lacked its rings made a well fleet refuse for minutes](a-start-is-mended-at-every-reading.md) | Fixed |
| [A loop in a start stayed in an optimal plan with rings](a-start-put-a-loop-into-a-ring.md) | Fixed |
| [A start that was a plan of the file was matched by place, and began dearer](a-start-was-matched-by-place.md) | Fixed |
| [A starved test of the areas met an early bookmark](a-starved-test-met-an-early-bookmark.md) | Fixed |
| [A job that had stopped at its gap was shown with a tree far outside it](a-stop-outran-its-tree.md) | Fixed |
| [A successor that was stopped at once showed `nodes: 0` for good](a-stopped-successor-showed-no-nodes.md) | Fixed |
| [`plan` forgot that costs were rounded](a-stored-plan-lost-its-rounding.md) | Fixed |
| [A stream of easy jobs beside heavier searches was begun, but hardly finished](a-stream-begins-more-than-it-finishes.md) | Fixed |
| [A stream of easy jobs now and then finishes a little less than its share](a-stream-falls-just-short-of-its-share.md) | Fixed |
| [A job that had to run alone got no helpers for its tasks](a-suspects-tasks-had-no-helpers.md) | Fixed |
| [A tariff for a street that the map lacks was refused](a-tariff-for-a-street-elsewhere-was-refused.md) | Fixed |
| [A test's certificate held the fragments of a plan that had been replaced](a-test-kept-the-fragments-of-a-replaced-plan.md) | Fixed |
| [A test of stopping within a round never stopped, and failed now and then](a-test-of-a-stop-never-stopped.md) | Fixed |
| [A test's job went to a peer without the planted bug](a-tests-job-went-to-the-next-peer.md) | Fixed |
| [A torn line of the audit log spoilt the first after a restart](a-torn-audit-line-spoilt-the-next.md) | Fixed |
| [Cable was laid to a town at 0,0](a-town-at-0-0.md) | Fixed |
| [A tree that is found as its job stops is dropped, with the work behind it](a-tree-found-at-the-stop-is-dropped.md) | Fixed |
| [`restore --trust` of a job that was restored already left two jobs of one name](a-trusted-copy-shares-its-name.md) | Fixed |
| [A variant's rounding grows finer each time](a-variants-rounding-grows-finer.md) | Fixed |
| [Votes and probes waited behind a large tree](a-vote-waited-behind-a-large-tree.md) | Fixed |
| [A vouched job with a rule was called verified](a-vouched-job-with-a-rule-was-called-verified.md) | Fixed |
| [A job that was being watched became unreadable when its file dropped to one site](a-watched-job-became-unreadable.md) | Fixed |
| [A well fleet refused a batch, and blamed a link](a-well-fleet-refused-a-batch.md) | Fixed |
| [A job with protected sites failed at a node that "has no choice left"](a-whole-lp-solution-was-no-plan.md) | Fixed |
| [A wide reach was refused for repeated lines that were not there](a-wide-reach-was-blamed-on-lines.md) | Fixed |
| [On slow disks, a wiped site refused for just over 15 s](a-wiped-site-on-slow-disks-is-late.md) | Fixed |
| [A peer that woke from a pause brought a dead peer's claims back](a-woken-peer-revived-dead-claims.md) | Fixed |
| [An apostrophe was taken for an unknown language](an-apostrophe-was-taken-for-a-language.md) | Fixed |
| [An earlier plan's equipment stayed beside the new one](an-earlier-plans-equipment-stayed.md) | Fixed |
| [An easy job that came just as memory ran short now and then took over 3 s](an-easy-job-meets-a-shortage.md) | Fixed |
| [Behind a young batch, an easy job could wait two seconds, where one is promised](an-easy-job-waits-two-seconds.md) | Fixed |
| [The bill of a target with no plan said that it was queued](an-empty-bill-said-queued.md) | Fixed |
| [`estimate --seconds 1` had not ended after 250 s](an-estimate-never-ended.md) | Fixed |
| [An exchange's built drop had a customer for its site](an-exchanges-drop-was-given-to-a-customer.md) | Fixed |
| [An export that broke off began again](an-export-that-broke-off-began-again.md) | Fixed |
| [One mount whose name was not UTF-8 hid the cgroup's limit](an-odd-mount-hid-the-cgroups-limit.md) | Fixed |
| [A plan of 0.2 with no cable was refused](an-old-plan-with-no-cable-was-refused.md) | Fixed |
| [An output ignored its extension](an-output-ignored-its-extension.md) | Fixed |
| [An upload that began again had no patience left](an-upload-that-began-again-had-no-patience.md) | Fixed |
| [An urgent job waited for memory half as long as the light ones had run](an-urgent-job-waited-out-grown-turns.md) | Fixed |
| [An answer lost its last notes without a word](answer-drops-its-last-notes.md) | Fixed |
| [Answers waited for a refill, and an acknowledged job was denied](answers-waited-for-a-refill.md) | Fixed |
| [The audit log hid which job was deleted, and left out malformed requests](audit-log-hides-which-job-was-deleted.md) | Fixed |
| [On thin links, reads came back too slowly after a blackout](ballots-slow-reads-after-a-blackout.md) | Fixed |
| ["Ban it" named a whole cable, and banned one spot](ban-names-a-cable-and-bans-a-spot.md) | Fixed |
| [`bench` said "0 wrong" of an answer that it had held against nothing](bench-ignores-the-optima.md) | Fixed |
| [`bench` quoted another file's error](bench-quoted-another-files-error.md) | Fixed |
| [A blackout started a job's time limit again, if it had no checkpoint](blackout-starts-a-time-limit-again.md) | Fixed |
| [Cable in Oklahoma and Texas was refused](cable-in-oklahoma-was-refused.md) | Fixed |
| [A peer that was behind cancelled a job that had ended, refused to forget one, or imposed a second limit on a resumed one](cancel-rewrites-an-ended-job.md) | Fixed |
| [A fleet served a certificate that `check` rejects](certificate-holds-a-replaced-plan.md) | Fixed |
| [A peer whose audit log was full went on making changes](change-goes-on-without-its-audit-line.md) | Fixed |
| [`check` refused a rounded answer with parallel edges](check-refused-a-rounded-tree-with-parallel-edges.md) | Fixed |
| [On a slow disk, checkpoints keep the rest of a batch from being stored](checkpoints-starve-a-batch-on-a-slow-disk.md) | Fixed |
| [`compare` matched sites by the numbers of their rows](compare-matches-sites-by-row.md) | Fixed |
| [`compare` counted a whole straight cable as new if one end had moved by 3.3 m](compare-misses-cables-within-3-m.md) | Fixed |
| [Routes with computed costs were refused](computed-costs-of-routes-were-refused.md) | Fixed |
| [`certify` or `certificate` in a config beat `--no-verify`](config-certifies-against-no-verify.md) | Fixed |
| [A key at the top of a config beat the command's own table, or stopped the command](config-table-loses-to-the-top.md) | Fixed |
| [Ctrl-C during Python's submission left the job running](ctrl-c-during-a-python-submission-left-the-job.md) | Fixed |
| [Behind one address, Ctrl-C in Python may leave the job running](ctrl-c-leaves-a-job-behind-one-address.md) | Fixed |
| [After a very dear start, every command on the job failed](dear-start-locks-the-client-out.md) | Fixed |
| [A dense LP went on for many iterations after a stop](dense-lp-delays-the-stop.md) | Fixed |
| [A site got no drop to its second nearest road](drop-to-a-second-road-left-out.md) | Fixed |
| [Each read of a large job with rounded costs parsed its file](each-read-of-a-rounded-large-job-parsed-it.md) | Fixed |
| [After two deaths each rescuer in turn dropped the subtree](each-rescuer-dropped-the-subtree.md) | Fixed |
| [Each watcher of the page made its peer probe the keepers](each-watcher-probed-the-keepers.md) | Fixed |
| [After a shortage of memory, an easy job waited for a whole presolve](easy-job-waits-after-a-shortage.md) | Fixed |
| [An easy job waited about a second for each hard job submitted just before it](easy-job-waits-for-a-fresh-batch.md) | Fixed |
| [`estimate` advised `--round`, and did not take it](estimate-names-a-flag-that-it-lacks.md) | Fixed |
| [Exit code 0 hid a missing certificate or a failed job](exit-code-0-hid-a-failure.md) | Fixed |
| [A failed `revoke` said that it held at a peer, which still took the user's token](failed-revoke-leaves-the-current-token.md) | Fixed |
| [A `user add` that failed half way could not be repeated](failed-user-add-cannot-be-repeated.md) | Fixed |
| [One peer's passing trouble was given as a final refusal](final-refusals-for-one-peers-trouble.md) | Fixed |
| [Forgetting the middle job of a resumed line took the name from the last](forgetting-a-resumed-job-breaks-its-name.md) | Fixed |
| [A peer that was down while a job was forgotten showed its tree, and handed out its file](forgotten-job-is-served-again.md) | Fixed |
| [A dead collector's job kept a copy of a forgotten job's file](forgotten-job-leaves-a-copy.md) | Fixed |
| [A forgotten job's file stayed in a folder of records that had been set aside](forgotten-job-stays-in-set-aside.md) | Fixed |
| [A forgotten job's plan was still served](forgotten-job-still-served.md) | Fixed |
| [A formula after a semicolon in a name was not defused](formula-after-a-semicolon.md) | Fixed |
| [A new fleet did not name the full disk that kept it from taking a job](full-disk-unnamed-before-founding.md) | Fixed |
| [Commands exited with 101 if standard error could not be written](full-log-changes-the-exit-code.md) | Fixed |
| [A fleet's job ignored its gap for the whole of presolve](gap-ignored-at-the-root.md) | Fixed |
| [`--gap 0.7%` asked for 0.6999%](gap-in-per-cent-loses-a-millionth.md) | Fixed |
| [A fleet stopped a job at a wider gap than was asked for](gap-is-rounded-up.md) | Fixed |
| [A GeoPackage of over 2 GiB was refused](geopackage-over-2-gib.md) | Fixed |
| [After `site add`, an answer that only one site held was labelled `by_quorum`](grown-fleet-says-by-quorum.md) | Fixed |
| [PostGIS's hexadecimal was refused under most headings](hexadecimal-under-another-heading.md) | Fixed |
| [A workbook's hidden rows were read unsaid](hidden-rows-were-read-unsaid.md) | Fixed |
| [An import refused escapes in base64](import-refused-escapes-in-base64.md) | Fixed |
| [A key command that failed half way could not be repeated](interrupted-key-command-cannot-be-repeated.md) | Fixed |
| [`user add --json` printed plain text](json-flag-prints-text.md) | Fixed |
| [A job was deleted, and no log said by whom](killed-peer-leaves-a-change-out-of-the-audit-log.md) | Fixed |
| [A scenario passed though its fault had found no victim](lab-fault-hits-nobody.md) | Fixed |
| [A fleet of 54 refused reads for up to a minute after a large blow](large-fleets-refuse-for-over-15-seconds.md) | Fixed |
| [`--layers` overwrote the plan that `what-if` started from](layers-overwrite-an-input.md) | Fixed |
| [A map with no exchange was not rooted once its tolls were lean, and its proof stalled](lean-tolls-lose-the-rooting.md) | Fixed |
| [Leaves followed a mixture of divisions](leaves-followed-a-mixture-of-divisions.md) | Fixed |
| [A job that outgrows the small peers can make many of them run short at once](many-small-peers-try-a-large-job.md) | Fixed |
| [`may-wipe` never freed a leaf, and a new peer denied that a machine existed](may-wipe-did-not-ask-the-fleet.md) | Fixed |
| [With a longest route, a large map kept its shortest routes for a plan](mended-plans-were-dropped.md) | Fixed |
| [R's `NA` beside `Asphalt` was refused](na-beside-asphalt-was-refused.md) | Fixed |
| [New keys brought back a site whose `site retire` was interrupted](new-keys-bring-back-a-retired-site.md) | Fixed |
| [`--rekey` with no `authority.toml` dropped the `--names`](new-keys-for-a-lost-authority-lost-the-names.md) | Fixed |
| [Nine scenarios at once starved on two cores](nine-scenarios-starved-on-two-cores.md) | Fixed |
| [No alert fired while an old machine's return stopped every list](no-alert-while-a-rival-stopped-every-list.md) | Fixed |
| [To have no plan within the capacities passed for a machine's failure](no-plan-passes-for-a-failure.md) | Fixed |
| [A job that fitted no peer waited for as long as any peer spoke the previous protocol](nothing-is-set-aside-during-an-upgrade.md) | Fixed |
| [Inventories that were over shut out new ones](old-inventories-shut-out-new-ones.md) | Fixed |
| [A link that failed as the fleet was founded left one site refusing](one-broken-link-silenced-a-site.md) | Fixed |
| [On a remote grid whose costs span many octaves, a worker took seconds to stop](one-bucket-delays-the-stop.md) | Fixed |
| [One large rounded job broke the page for every job](one-large-rounded-job-breaks-the-page.md) | Fixed |
| [`bench --together` called a whole batch unproved if one job was](one-late-job-unproved-its-whole-batch.md) | Fixed |
| [One reader's maps held up another's](one-readers-maps-held-up-anothers.md) | Fixed |
| [On a cover of 50,000 terminals one round of the cut LP kept all other methods waiting](one-round-of-the-lp-takes-a-minute.md) | Fixed |
| [One submission that reached two peers at once was searched twice](one-ticket-two-roots.md) | Fixed |
| [Ordinary exports were refused](ordinary-exports-were-refused.md) | Fixed |
| [Some outputs were refused only after the solve](outputs-were-refused-after-the-solve.md) | Fixed |
| [A packed file was refused for a fault that it did not have](packed-files-were-blamed-for-their-cells.md) | Fixed |
| [The page dropped a job's rounding, and a price of 0, and failed on an odd name](page-drops-what-was-given.md) | Fixed |
| [The page's form went on after Close, and did not say which files became jobs](page-form-outlives-its-dialog.md) | Fixed |
| [The page showed one job's figures under another's name](page-keeps-the-last-comparison.md) | Fixed |
| [The page showed what was stale, or unknown, as a fact](page-shows-stale-or-unknown-as-fact.md) | Fixed |
| [The page's what-if test clicked a popup that was fading out](page-test-clicks-a-fading-popup.md) | Fixed |
| [Parameters and flags were dropped unsaid](parameters-were-dropped-unsaid.md) | Fixed |
| [A site that lacked twenty jobs compared each of them eight times](passes-repeat-each-other.md) | Fixed |
| [Placing a presolve counted below zero](placing-a-presolve-counted-below-zero.md) | Fixed |
| [Input with only one reading was refused](plain-input-was-refused.md) | Fixed |
| [`plan` drew an answer that broke its file's rule](plan-drew-an-answer-that-broke-a-rule.md) | Fixed |
| [`plan` refused every answer and plan of 0.2](plan-refused-the-answers-of-0-2.md) | Fixed |
| [The check of probing took the square of the sites that share two places](probing-searched-a-masts-clauses.md) | Fixed |
| [Python kept step with a balancer](python-kept-step-with-a-balancer.md) | Fixed |
| [Through a tunnel, Python sent a file to peer after peer while the first copy was on its way](python-raced-its-own-upload.md) | Fixed |
| [Python refused huge floats](python-refuses-huge-floats.md) | Fixed |
| [Python took the refusal of a large file for an outage](python-took-a-refusal-for-an-outage.md) | Fixed |
| [Python's `verify=True` ran without the checker](python-verify-is-switched-off.md) | Fixed |
| [A job showed its starting tree, and yet said `queued`](queued-with-a-tree.md) | Fixed |
| [A long presolve could get few racers, or none, by its job's hash](racers-drawn-among-relays.md) | Fixed |
| [The tests of planted flaws rested on a few lucky seeds](rare-flaws-rested-on-lucky-seeds.md) | Fixed |
| [With a reach, an exchange's drop and a link served nobody](reach-ignores-drops-and-links.md) | Fixed |
| [A test failed if its probe of `/readyz` met a peer that was starting itself again](readiness-probe-meets-a-restart.md) | Fixed |
| [Clients were advised to run `recover` while a quorum lived](recover-was-advised-too-soon.md) | Fixed |
| [The simulator failed a fleet for a slow recovery while it was busy with tiles](recovery-check-ignores-tiles.md) | Fixed |
| [Release 0.3 called itself 0.2.0](release-has-the-old-version.md) | Fixed |
| [A fleet that had fallen behind stayed so, since its peers repeated their questions](repeated-questions-kept-a-fleet-behind.md) | Fixed |
| [`restore` left a job with a worse tree than its export](restore-left-a-worse-tree.md) | Fixed |
| [Restoring made a job twice, and broke the name of a resumed job](restore-makes-twins.md) | Fixed |
| [A valid export was refused for good during an upgrade](restore-refused-during-an-upgrade.md) | Fixed |
| [Each retry without a ticket gave a fleet that was too busy one more job](retries-without-a-ticket-fed-the-load.md) | Fixed |
| [Changes after a forced route missed its towns, or freed the route](revenue-factor-skips-forced-towns.md) | Fixed |
| [Revenues steered which flats a target's plan served](revenues-steered-a-targets-flats.md) | Fixed |
| [Where memory is full, an urgent job can wait for minutes behind all that came before it](rooms-go-in-the-order-of-waiting.md) | Fixed |
| [`check` and `--round auto` refused a file that `--round 3` had solved](rounded-answer-fails-own-certificate.md) | Fixed |
| [`check` called a fleet's own rounded answer wrong](rounded-certificate-rejected.md) | Fixed |
| [With prizes, rounded bounds were much further apart than promised](rounded-prizes-exceed-the-stated-gap.md) | Fixed |
| [A rounded answer cost more than its start](rounding-worsens-the-start.md) | Fixed |
| [The only partitions of real peers passed without being played](scenarios-pass-unplayed.md) | Fixed |
| [A plan's Shapefiles lost their headings](shapefiles-lost-their-headings.md) | Fixed |
| [On machines of unequal size a user got a third of her due, or half as much again](shares-counted-machines-and-not-threads.md) | Fixed |
| [A user who was due half of the fleet got 7%](shares-were-fair-only-at-one-peer.md) | Fixed |
| [Most signs of currencies, and a plan's own defused ids, were refused](signs-and-defused-ids-were-refused.md) | Fixed |
| [A SIGTERM was lost while a peer started itself again](sigterm-is-lost-in-a-restart.md) | Fixed |
| [A peer that was told to stop before it served died of the signal](sigterm-kills-a-starting-peer.md) | Fixed |
| [A small job waited for three presolves that were slow to yield](small-jobs-waited-for-lingering-workers.md) | Fixed |
| [Small peers with a large batch start their presolves again and again](small-peers-restart-their-presolves.md) | Fixed |
| [Ordinary files were refused, or got advice that could not be followed](small-refusals-of-ordinary-files.md) | Fixed |
| [Small screens cut off a card and squeezed a column](small-screens-cut-the-page.md) | Fixed |
| [The checker rejected a sound dual ascent, and nobody knew why](sound-ascent-was-rejected.md) | Fixed |
| [A solve that started from its own plan ended worse than that plan](start-from-a-plan-ends-worse.md) | Fixed |
| [Submissions of one file ended each other's uploads](submissions-of-one-file-ended-each-other.md) | Fixed |
| [`submit` replaced a start that named its layer](submit-replaced-a-start-that-named-its-layer.md) | Fixed |
| [`submit` waited for a machine that had lost power and come back](submit-waited-for-a-machine-that-had-rebooted.md) | Fixed |
| [Tasks crowded a country's file off the slow links](tasks-crowded-a-file-off-its-links.md) | Fixed |
| [Simulator tests passed only on their own random draws](tests-rest-on-their-own-draws.md) | Fixed |
| [Tests paused a peer, and went on before it had stopped](tests-signal-a-peer-and-do-not-wait.md) | Fixed |
| [The promise of throughput left out presolve, which is all of a real map's solve](the-fifth-promise-left-out-presolve.md) | Fixed |
| [Behind one address, the page's download of a certificate failed](the-page-asked-another-peer-for-a-certificate.md) | Fixed |
| [The page could not choose a sheet of towns, routes or tariffs](the-page-could-not-choose-a-sheet.md) | Fixed |
| [The page dropped fields, and took no Shapefile of towns](the-page-dropped-fields.md) | Fixed |
| [The page offered a banned cable, and named false causes](the-page-named-false-causes.md) | Fixed |
| [The page needed a newer browser for maps and files](the-page-needed-a-newer-browser.md) | Fixed |
| [The page parsed every rounded job again](the-page-parsed-every-rounded-job-again.md) | Fixed |
| [The page said nothing, or the wrong thing, in ten small places](the-page-said-nothing-or-the-wrong-thing.md) | Fixed |
| [The page showed an ended job as running for a minute](the-page-showed-an-ended-job-as-running.md) | Fixed |
| [Behind one address, the page stayed with a peer that was cut off](the-page-stayed-with-a-cut-off-peer.md) | Fixed |
| [The page waited up to an hour for a frozen peer](the-page-waited-for-a-frozen-peer.md) | Fixed |
| [The page's short requests waited two minutes on a frozen peer](the-page-waited-two-minutes-on-a-frozen-peer.md) | Fixed |
| [Some of the form's complaints named flags](the-pages-newer-refusals-named-flags.md) | Fixed |
| [The program's own pages filled a peer with the least `--memory`](the-program-filled-the-smallest-peer.md) | Fixed |
| [The program's own pages crowded a plan out of a small peer](the-programs-pages-crowded-a-plan-out.md) | Fixed |
| [The searches of a proof's gaps were not held to twice the job](the-rounds-of-a-proofs-gaps-had-no-limit.md) | Fixed |
| [The smallest job of a batch now and then pays for another job's turn](the-smallest-job-pays-for-anothers-turn.md) | Fixed |
| [After some use, a peer with the least `--memory` asks no larger one for a job's edges](the-smallest-peers-cannot-ask-for-edges.md) | Fixed |
| [After an upgrade from 0.3, a fleet was dark for two syncs a job](the-upgrade-converted-before-it-served.md) | Fixed |
| [After the upgrade, a restored line's later jobs had lost their links](the-upgrade-unlinked-a-restored-line.md) | Fixed |
| [An LP that had settled left a group cut off for some rounds](threads-leave-a-group-cut-off-for-some-rounds.md) | Fixed |
| [Three peers set aside a map that one of the same size proves alone](three-peers-fail-a-job-that-one-proves.md) | Fixed |
| [One line end changed the cost of an old file, and nothing said why](tolls-become-comments-unsaid.md) | Fixed |
| [Between towns, lengths were on a sphere](town-lengths-on-a-sphere.md) | Fixed |
| [On real graphs, the whole fleet's pace dipped at fixed ages, and a crash got the blame](trials-stall-the-whole-fleet.md) | Fixed |
| [Two kinds of cgroup limit were not seen](two-cgroup-limits-were-not-seen.md) | Fixed |
| [Origins or kinds of cable that are all unknown words needed a flag](two-plain-words-need-a-flag.md) | Fixed |
| [A variant of a variant said what was no longer so](variant-keeps-stale-notes.md) | Fixed |
| [A variant took memory by the highest number of a vertex](variants-took-memory-by-the-highest-number.md) | Fixed |
| [what-if dropped its phases unsaid](what-if-dropped-phases-unsaid.md) | Fixed |
| [An original with no plan had no proved variant](what-if-of-an-infeasible-original.md) | Fixed |
| [`what-if` read a pipe twice](what-if-read-a-pipe-twice.md) | Fixed |
| [A window asked a tree for two routes, so plans with rings stayed 3% too dear](windows-asked-trees-for-two-routes.md) | Fixed |
| [Windows line ends in one file of keys stopped every revocation](windows-line-ends-locked-the-keys.md) | Fixed |
| [On a real graph, throughput counted as under 90% while every worker was busy](work-has-no-one-unit.md) | Fixed |
| [A clock that had been ahead pinned a machine to its old address](wrong-clock-spoils-the-machine-list.md) | Fixed |
