# When the protocol feeds on itself

900 peers on one 32-core machine have 35 ms of processor a second each. That is unfair to the protocol, and it found
loops that a real fleet would meet in its worst hour. All runs are real processes with the paced tree.

**How we knew.** A quarter's 40 jobs at 900 peers repeated 15 to 46% of their nodes, and a job of one second took
24 to 64 s. A batch of 40 on 180 peers, on virtual time, repeated nothing. So the logic was right and the cost was not: load made
beats late, late beats made peers take over and rescue, and that made load.

| Cause | Change |
|---|---|
| Each job made about 25 summaries a peer, each with its whole spec | Summaries are batched, carry the spec once, and are not echoed upwards. Six times fewer messages (simulated) |
| Each new job sent every idle peer hunting again | Lifelines are told of a burst once. Three times fewer requests (simulated) |
| A beat could wait behind seconds of other messages | Any message is a sign of life |
| A peer that lost sight of its site made itself gateway and rescued everything, 7,000 leaves at once | It doubts itself for 25 s, and rescued subtrees are broken up one level at a time |
| The trace was appended on the protocol's thread, which blocked while the disk synced | It has its own thread |
| 900 peers each checkpointed 40 ledgers every 5 s | A leaf checkpoints 20 times less often |
| A poll resent its verdict to slow keepers every 400 ms, from six gateways | Three gateways, every 2.5 s |
| Late claims of live peers were rescued | A holder that is still heard from gets one more lease |

**A wrong guess.** We took the first two rows for the cause, and after fixing them the run was *worse* (46% repeated).
The next profile showed the disk threads at 14% of the machine. Taking the disk out of the protocol's way brought it to
18%, and the easy job to 7 s. The last two rows came after that; the final figures are in
[the benchmarks](../docs/benchmarks.md).

**A 20 MB file.** It crosses each slow link once, 256 KB in flight at a time, and while it crosses solutions keep a
median of about 50 ms. What hurts is afterwards: 900 copies are 18 GB through one machine's network stack and onto its
one disk, which stalled every process for seconds. Leaves with other work now fetch large files slowly, which only moved
the stall to the end of the run. So a leaf also stops fetching a file of over 1 MiB once its job is acknowledged as
ended. The gateways and relays of each site keep it. The price: a client that asks such a leaf for that job may hear
`unavailable` for a few seconds while the leaf fetches the file at full speed.
