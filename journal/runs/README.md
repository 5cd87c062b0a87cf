# Reports of runs

Each page reports what was measured at one commit, and is not kept up to date. [The benchmarks](../../docs/reference/benchmarks.md) have the
present figures, and [the journal](../README.md) has the decisions.

| | |
|---|---|
| [proving-a-country](proving-a-country.md) | Ten million premises, dense towns and five quarters on 888 cores, and a million in turn with 0.6 |
| [promise-checks](promise-checks.md) | Each check of the promises from recorded histories, and what failed |
| [checks-of-0.6](checks-of-0.6.md) | The promises, the old bugs and the fuzzers, and tries to forge the rules for areas, routes and rings |
| [second-check-of-0.6](second-check-of-0.6.md) | The same with pieces, districts and the new rings, and this round's promises under faults |
| [third-check-of-0.6](third-check-of-0.6.md) | The same with capacities and tallies, and a country through the loss of a data centre |
| [last-check-of-0.6](last-check-of-0.6.md) | The same near the release, with the causes of earlier breaks, losses at the peak, and what old builds stored |
| [release-0.6-beside-0.5](release-0.6-beside-0.5.md) | The quarter and a million premises in turn with 0.5, and the suites on the final code |
| [older-suites-beside-0.5](older-suites-beside-0.5.md) | Regions and the small suites on one thread, and the five maps that had become slower |
| [dense-areas-and-a-quarter](dense-areas-and-a-quarter.md) | Dense areas, 100,000 premises and a quarter on 32 cores, before and after fusion |
| [ten-million-on-one-machine](ten-million-on-one-machine.md) | A country with a longest route, from its files to its plan |
| [promise-list](promise-list.md) | The 74 promises that those checks cite, and which gives way where they conflict |
| [scenarios-and-variants](scenarios-and-variants.md) | Every scenario once, and what variants of the known bugs found |
| [pace-without-faults](pace-without-faults.md) | Why throughput on real graphs missed its promise: runs with no fault miss it too |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The solver and a small fleet, before and after the fixes in `../bugs/` |
| [fuzzing-the-answers](fuzzing-the-answers.md) | Two core-hours against independent oracles, the published optima, and doctored answers |
| [soak-of-jobs](soak-of-jobs.md) | 20,000 jobs come and go on three small peers, and what stays |
| [beside-release-0.3](beside-release-0.3.md) | 0.4 and 0.3 in turn: regions and the quarter gain, and small files lose |
| [beside-release-0.3-again](beside-release-0.3-again.md) | The same, later: regions gain more, small files draw level, and one job of the quarter fails |
| [beside-release-0.3-with-the-endgame](beside-release-0.3-with-the-endgame.md) | A third time: the whole quarter and eight of nine regional requests are proved, and two older suites are slower |
| [eight-core-machines](eight-core-machines.md) | The quarter on 42 machines of eight cores, and the regions on nine |
| [a-machine-for-each-job](a-machine-for-each-job.md) | The quarter, a curve and unseen regions on 42 machines |
| [waits-beside-release-0.3](waits-beside-release-0.3.md) | The mixed load, and 900 peers on 32 cores |
| [nine-hundred-machines](nine-hundred-machines.md) | 0.3 on 900 separate machines: the search scales, and real jobs never reach it |
| [quarter-912](quarter-912.md) | 40 real maps on 912 cores with power cuts and a partition, a search on the same machines, and a million seeds |
| [twenty-billion](twenty-billion.md) | One search for two hours on a small fleet, with faults, and what stayed flat |
| [nine-hundred-cores](nine-hundred-cores.md) | Release 0.4 on 112 machines of eight cores, and on nine |
| [release-0.4-beside-0.3](release-0.4-beside-0.3.md) | The two releases in turn, three times each |
| [benchmarks-of-0.4](benchmarks-of-0.4.md) | The summary of those runs and the others of 0.4, with the misses |
| [rivals](rivals.md) | SCIP-Jack and pcst_fast on cities and regions, and shortest paths and HiGHS beside a country and a longest route |
| [quarter-of-maps](quarter-of-maps.md) | 39 of 40 real maps on 312 cores, and why the last four take minutes |
| [full-scale](full-scale.md) | 900 peers on 111 machines, with power cuts and a partition; an earlier run, and two wrong gauges |
| [three-hundred-cores](three-hundred-cores.md) | 304 real cores on 6,000-town maps, and why one core's rate is hard to know |
| [real-machines](real-machines.md) | Time to proof, efficiency and the loss to deaths, on one machine and on separate ones |
| [power-cuts](power-cuts.md) | What is acknowledged survives real losses of power |
| [long-search-of-0.6](long-search-of-0.6.md) | Thirty simulated hours, and a search for rings on 30 peers |
| [cost-against-size](cost-against-size.md) | The 30-hour run, and fleets of 90 to 9,000 peers, simulated |
| [earlier-benchmarks](earlier-benchmarks.md) | The solver and the fleet at the commits up to 0.3, beside `baseline`, `round-1` and the rivals |
| [baseline](baseline.md) | The commit that later work is timed against, and its figures |
