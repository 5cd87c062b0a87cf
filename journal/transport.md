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
  and QUIC delivered all of it, minutes late, [long after the overload](overload.md) that had made it. It is now 384 KiB.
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

## The client

Every request can be repeated: reads by nature, and submissions through their ticket. So the client never waits out
a timeout. When a peer is a second late it asks the next as well, and takes the first reply. Waiting is a long
poll that the job's end wakes, so the end is not rounded up to a polling interval.

A job's decimal places travel in its settings. The first plan was to parse the file to print a cost, but then a
peer that had not yet downloaded 20 MB could not have given a status.
