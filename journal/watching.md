# A page that costs the fleet nothing to watch

A read of a running job asks a quorum of its keepers, across the slow links. A page that read 40 jobs a second
for each open tab would load those links in step with the number of tabs.

| Option | Verdict |
|---|---|
| Each tab reads each job | Traffic grows with the watchers, up to the protocol's own cap of ten polls a second for each job |
| Show what the peer has heard by gossip | Free, but it would show solutions that no second site has stored, against promise 4 |
| One set of reads for each peer, shared by its watchers | Chosen. It runs only while somebody watches, at about ten reads a second at most |

Messages sent a second by the watched peer, on three real peers with three running jobs:

| | 1 watcher | 50 watchers |
|---|---|---|
| Reads repeated on every request | 19 | 142 |
| Shared reads | 17 | 14 |

`tests/test_page.py` measures this, and fails on the first row. The sharing is by peer: watchers spread over ten peers
cost ten sets of reads.

The chart needs the hours in which nobody watched, so it does use gossip. Each peer samples its own ledger, ever less
often as the job ages, and no cost is shown that is better than the acknowledged one. The samples are in memory only.

## Drawing

Leaflet on a canvas, with all cables as one polyline, was the first thing tried and was enough for towns. [A region took more](drawing-a-region.md). Frame times in headless
Chromium with no GPU on a loaded machine, with 6,000 real towns and 900 peers patched into the overview:

| | 95th percentile | Worst |
|---|---|---|
| Idle, with squares changing every second | 17 ms | 17 ms |
| Dragging | 17 ms | 150 ms |
| Zooming | 17 ms | 100 ms |

The map first shows after 0.7 s. Square line ends were tried against the worst frames, and changed nothing. Vendored files
come to 450 kB, half of it Natural Earth's borders, gzipped.

Names cannot become markup because no script here ever builds HTML from text. A content security policy backs that up.
