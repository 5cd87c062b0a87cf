# Packed files, and the way from `submit` to an acknowledgement

**The problem.** A job is acknowledged once two sites have its file. The quarter is 20 `country` maps and 20 imported cities: 358 MB of text, and 112 MB
under zstd. Two links of 50 Mbit/s carry about 11 MB/s together, so 10 s went on bytes alone. Before that the client parsed and packed every file, and sent none.

## The form

`crates/packing` puts the numbers of each kind of line in columns, guesses each, and packs the misses byte plane by byte plane under zstd. A line that would not
be written again in the same way stays text, so any bytes come back. The header has the text's digest, so the first peer proves the round trip before it acknowledges.
It also has the counts that memory depends on: measuring a file took 2.1 core-seconds for the quarter, and now takes none.

| The quarter | MB |
|---|---|
| zstd, level 3 | 111.6 |
| Columns: ends by their neighbours or by a Hilbert curve, and costs by length. Comments as good as text | 53.3 |
| Second ends ranked along the curve wherever a trial says so, with first ends left alone. On `greenfield` that took 25 bits an edge to 17 | 1.4 less on that file |
| The numbers in `#map` lines in columns, by their JSON keys | About 7 less |
| **Together** | **44.8** |
| Also guessing a cost from its block's median rate. Not kept | 44.7 |

Packing takes 2.5 core-seconds, against 2.8 to 3.1 for zstd. Unpacking takes 1.7, against 1.0. Both profiles are flat. A city that is imported with outlines packs 7.9 times.
What is left is mostly noise that the file really has: shuffled edges cost 19 bits each for their order, and random places 39 bits.

- **A wrong turn.** The first key of a column was the seven bytes before its colon. Those held the end of the number before, so `"id"` and `"at"` used up all the columns, and nothing was gained.
- **Text that does not pack** was held three times, and took a peer over its memory. Now the shorter section joins the longer.
- **A regular grid packs over a thousand times**, which is where an upload counts as a bomb. So such a file is padded, as it is in an export.
- **Guesses use floats**, but only operations that IEEE 754 fixes. The cosine of the latitude is a fraction of polynomials, as a job's id hashes these bytes.
- **A zstd body is stored as it came**, and so is a restored export. Its job keeps the id that 0.3 gave it, at 2.5 times the bytes. Old disks need no migration, since zstd stays readable.
  For a ticket from before the upgrade, a plain body is also tried as 0.3 would have packed it.
- **Not built: an arithmetic coder.** Every peer that reads a file would pay for it.

## The stream

`submit` promises that a batch with one bad file submits none. To skip the client's parse, the peers would have to hold checked files until a commit, and a client that
died in mid-commit would still leave half a batch. So the client still checks all, and only packing has moved behind that: each file is sent when it is packed.

Edges and places in the usual spelling are read in one pass. Reading the quarter fell from 3.7 to 2.5 s of user time (97 to 145 MB/s), beside 1.0 s of page faults.
Only about a quarter of what is left is reading text. The rest is the graph, the model, recognising groups and the hash, which a prototype at 460 MB/s left out.

## Figures

Six shaped peers, the client and the links' relay all shared **four cores of a loaded machine**, and solved meanwhile. So the real quarter is bound by the processor here:
the run takes 45 core-seconds, of which 18 are the six peers' reading. Each figure is one run. `dev` builds have assertions, and were about as fast.

| | Acknowledged, s | The first, s | The client, core-s | Between sites, MB |
|---|---|---|---|---|
| Before | 22.2, 22.7 | 3.6, 4.7 | 9.0, 9.9 | 250 |
| Packed (`dev`) | 11.6 | 2.1 | 6.6 | 96 |
| And the stream and the parser (`dev`) | 12.3, 11.5, 11.5, 11.4 | 1.6 to 1.9 | 6.4 to 8.5 | 100 |
| The same, in a release build | 11.3, 10.4 | 2.0, 1.6 | 7.3, 6.6 | 100 |
| Files of the same packed sizes that need no parsing (`dev`) | **5.0** | 0.5 | 0.4 | 93 |

So packing is nearly all of the gain, and the stream only brings the first acknowledgement forward. The last row is the links' floor. With cores of their own, six peers
should need that and the client's check, about 6 s, but **that was not measured**. The links carry 2.2 times the packed size.

A file of 311 MB, with 5.8 million vertices and 7.2 million edges, was solved in 16 s and 4.0 GB, and checked in 5.6 s. Three peers took it in 7.6 s, and its export held the same bytes.
Nothing near 4 GiB has been tried.

## Larger fleets: what did not help

With those files that need no parsing, 24 peers took 9 s, and 60 took 17 to 22 s. Both fill the four cores, mostly with QUIC and the protocol's thread, so these runs cannot show a small gain.

| Tried | Peers | With, s | Without, s |
|---|---|---|---|
| A leaf that does not work on a job waits for its file until the links should have carried the batch (92765b63) | 60 | 19.6, 19.1 | 17.8, 20.2 |
| QUIC's least window rises while round trips show no queue (ee2f687e) | 24; 60 | 9.0; 20.7 | 9.4; 20.2 |
| Twice the chunks in flight across a link | 60; 6, on the real quarter | 18.8; 12.0 | 19.6; 11.4 |

The second was a wrong guess: files crossed at 1 MB/s, which is just what that window allows, but few packets were lost. The first spares only 9 of a site's 20 peers,
where it would spare over 270 of 300, so it is worth trying again on many machines.

A log of every chunk on 60 peers did show a cause. **The first peer offers each file to all fifteen keepers**, which need not be gateways. It then fed 13 peers of its own site alike,
so the gateway got a thirteenth of what it sent. After a second with nothing from their own gateways, the ten keepers abroad each fetched from it too, and timed out in turn.
The two links carried duplicates, in bursts.

## Next

[The simulator has since shown](uploads.md) that those duplicates are more likely an effect than the cause. That page lists what is left of the transfer.

1. A download copies its file twice, and hashes it, on the protocol's thread.
2. Parse from the columns, without the text. The sections are apart already, but the instance's hash and the checker still need the text.
3. Tolls overflow at a few million prizes.
