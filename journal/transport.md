# The transport: a QUIC stream for each message

**The problem.** The protocol wants messages that may be lost but are otherwise prompt: a solution must not wait
behind a file, a dead peer must not hold up a live one, and a restarted peer must be reachable at once. Most of these
choices were made by reasoning, not by comparing builds. Tests in `crates/peer` pin the behaviour.

- **A stream a message, not a stream a lane, and not datagrams.** On a shared stream one lost packet holds up all
  that follows. Datagrams would leave us to split a 6 KB solution and resend its pieces. Lanes are stream
  priorities, and each has its own allowance of unacknowledged bytes. QUIC's shared send window is switched off,
  since a file could fill it and block a solution.
- **No send queue.** A message is a task that holds its allowance until it is acknowledged, and is dropped if it finds
  no allowance or no connection for 3 s. If its connection dies first, it goes again on the next. The allowance was 32 MB at first,
  and QUIC delivered all of it, minutes late, [long after the overload](overload.md) that had made it. It is now 384 KiB, and 480 for files.
- **A priority for each message.** Switching quinn's fairness off sends a lane's messages one after the other, but then a stream
  that has begun is never interrupted, whatever its priority. The test for overtaking failed 8 times in 40 on a loaded machine.
  With a falling priority for each message it failed none of 150.
- **Restarts.** Others still hold connections that the new process has never heard of. Its reset key and its
  connection ids are derived from the secret and its address, so it can answer their first packet with a stateless
  reset. Two of quinn's defaults would defeat that: ids checked with a random key, and one reset in 20 ms for all
  callers together.
- **Partitions.** QUIC doubles its probe timer without end, so it notices a healed link late. A connection that is
  silent for 3 s with a message outstanding is dropped and dialled again.
- **A floor under the congestion window.** A mostly quiet connection never grows its window back after a loss, and
  can end at two packets: two or three round trips for one solution. CUBIC runs with a floor of 64 KiB, since
  the first 16 KiB carried only 80 KB/s over a lossy 200 ms link. The
  protocol keeps few connections across a slow link, so the floor cannot flood it.
- **One key pair for the whole fleet**, derived from the secret. Certificates for each peer would allow revoking
  one machine, but need someone to issue them, and any peer can already lie about finished work. The [versions](versions.md) are
  the ALPN names, and the list of sites is mixed into the key.
- **ring, not aws-lc.** Since 0.23.48 rustls deprecates ring, and the one reason given is its lack of a post-quantum key
  exchange. aws-lc-rs 1.20 needs no more tools: it built with CMake and the C++ compiler disabled, in 72 CPU seconds against
  ring's 16 (one build each, on a loaded machine). It would gain something only with the larger post-quantum handshakes, and
  we have not measured a fleet with those, so ring stays. To change, start at `api::cryptography`; quinn's and rcgen's features
  and the reset key in `network/config.rs` name ring too.

Measured on a loaded machine, with 90 idle peers on loopback for 20 s: the median peer took 0.11% of a core and
14 MiB (2.5 MiB of it private), and the busiest 0.48% and 18 MiB. Each had 6 threads. A tiny job takes 14 ms from
starting `gridwise submit --wait` to its exit, on three unshaped sites.

## Stray losses

**The problem.** In the first of [three quarters on 900 cores](where-the-time-goes.md) the links carried 45 to 70 Mbit/s of 100, and gained slowly, as CUBIC does after a loss. Whether one had happened was not recorded.
But it made us try links that lose packets, which no benchmark had done. One packet in a thousand made the acknowledgement take over three times as long: the window sat at its floor, which carries 9 Mbit/s.

Seconds until 40 files of 47 MB are acknowledged, on three peers behind the lab's links of 60 ms and 50 Mbit/s. The files need no parsing. Each figure is one run, on two cores. The links' limit is 4.0.

| Packets lost | None | 0.1% | 1% |
|---|---|---|---|
| As it was | 5.1 | 18.7 | 17.4 |
| quinn's BBR, over the same floor | 5.3 | 5.8 | 7.0 |
| A floor of 1.5 times what the last round trip delivered | 5.3 | 5.7 | 6.9 |
| A bulk lane of 480 KiB, by itself | 5.0 | | |
| **Both of those** | **5.0** | **5.1** | **5.4** |

The floor gets no gain while over 5% of the bytes are lost, so a link that is really full is not flooded. BBR was as quick, and is a library's. But on a link of 5 Mbit/s its queue dropped 1,987 frames, against about 290 before and 290 to 370 now.

The lane had held eleven chunks where a fetcher asks for fourteen. A chunk keeps its room until it is acknowledged, so after a loss the lane stood still. [An earlier trial](uploads.md#not-kept-or-not-built) had found a wider lane not worth its queue, on links that lost nothing.
That queue is about 12 ms, and only while a file crosses.

**What it costs.** On links of 5 Mbit/s, five files took 6.1 to 6.5 s for 4.8 to 5.1, and twelve took 11.7 for 10.4. Each change has about half of that, and the cause was not traced. At 15 Mbit/s it was 4.9 s for 5.3.
Other traffic on the same link was not tried. Like BBR, this gives way less than CUBIC does, up to the lanes' limits.

## The client

Every request can be repeated: reads by nature, and submissions through their ticket. So the client never waits out
a timeout. When a peer is a second late it asks the next as well, and takes the first reply. Waiting is a long
poll that the job's end wakes, so the end is not rounded up to a polling interval.

A job's decimal places travel in its settings. The first plan was to parse the file to print a cost, but then a
peer that had not yet downloaded 20 MB could not have given a status.
