# Catching up

A peer that was wiped or away must fetch what it lacks, and must not call itself ready before it has. Both need the same
thing: a comparison with a neighbour that has an end.

## The problem

- `/readyz` asked only for a working disk and a second site. Wiping three real peers in turn, each ready within 0.06 s and
  holding no job yet, lost 50 of 80 finished jobs.
- Beats carried a digest for each of 8 buckets of jobs. A peer that saw a bucket differ *pushed* all its summaries, with
  their specs, and did so again at every beat and on every link until the other had fetched everything. So the cost was the
  whole history times the time taken, and the flood made that time longer.

## What was chosen

**The peer that lacks something pulls.** A beat carries one digest. On a difference the receiver makes a *pass*:
range-based set reconciliation (Meyer, "Range-Based Set Reconciliation", 2023) finds the differing summaries, and they come
64 at a time, while fewer than 192 jobs are being fetched. A long pass runs with one neighbour at a time, at home if possible,
and a second gateway leaves the slow link to the first. A job that had ended before a peer heard of it is not announced onwards.

Refilling a wiped site of three, in a real fleet of nine on loopback with 5,000 finished jobs of 12 vertices. Each disk
holds 2.4 MB, which takes 39 MiB of blocks. The bytes are the peers' own counts of messages, without QUIC's headers. One run each:

| | Between sites | Until all three have every file |
|---|---|---|
| Buckets, pushed (1143ff6) | 997 MB | 104 s |
| Passes, pulled (77c9a09) | 3.7 MB | 8 s |
| With keepers in epochs, on a busier machine and a disk of 1.8 MB | 4.0 MB | 14 s |
| The same, asking for no work on a job whose verdict is on its way | 3.3 MB | 19 s |

The third row is 2.2 times the disk, and an earlier run was 2.5. We suspected the handover's lists of verdicts, but those cost 0.02 MB. Records had
shrunk, and 0.85 MB went on steals and roll calls: an old job looks as if it runs until its verdict comes, and each request named them all.
Leaving those out gives 1.8 times the disk: files 1.4 MB, summaries 1.1, verdicts 0.4, steals 0.2. The simulator parses a file at once, and so
hardly shows this. That earlier run also ended with 5,129 jobs for 5,000. With tickets, 576 retries made exactly 5,000.

In the simulator, with 2,000 jobs on a disk of 1.11 MB, a wiped site costs 1.61 MB: files 0.83, summaries 0.58, verdicts 0.16.
A site that has lost 20 of them costs 0.09 MB.

Not built:

- **More buckets** make a small difference cheaper, but a wiped peer differs in all of them, and is still sent each at every beat.
- **Invertible Bloom filters** need fewer round trips for a small difference. But they decode all or nothing, and a wiped peer
  needs pages so that it can set the pace.
- **A log with a cursor for each neighbour** needs no digests, but old and torn disks (rule 7) make a cursor lie.

## One comparison

A [handover](keepers.md) had a set of jobs and a comparison of its own, by 64 buckets. Both now use `base/job_set.rs`, to which a bucket is four spans of ids. The handover
still has its own two messages. Sending passes instead would cost a second round trip for over 64 jobs, and a peer of version 9 could not answer them with what its disk holds.
So while 0.2 is spoken, a single pair of messages would be a third beside the two that it knows. All that sums, splits or compares a set is in that one file.

`spread/stopped.rs` looks like a third comparison, but only fetches the ledgers that a pass has found to differ. It keeps a table of which neighbour offers what, so that a relay merges all its
leaves in one beat. With one source at a time, as for verdicts, that would take a beat for each leaf, and each would fetch the result again after every one. That was reasoned, and not built.

## What "ready" means

A pass that ends says what its source had and this peer lacked, and how many nodes each running search had finished. That is a
debt. Later passes only strike things off it, since a busy fleet always has something newer. Once the debt to a neighbour that
had itself caught up is paid, the peer writes out whatever is still only in memory, and is ready. The same 80 jobs now all survive,
in real fleets of 3, 9 and 54 peers, and the slowest peer was ready in 1.1 s.

Someone must be first. After a blackout a gateway settles with all its neighbours instead, and a record on the disk says that one
of their disks was once complete. A new fleet has no such disk, and **cannot be told from a few wiped peers that are cut off from the
rest**. No timeout separates the two. The only trace of the others is in the settings, so every site must be present, and every seed must say that
its disk is empty. The price is that a new fleet with a dead seed takes jobs but is not ready, and says which seed it waits for. A first start of nine
real peers is ready in 3 s, where it took 0.2.

Asking of every simulated run that its peers catch up found [three ways in which they did not](bugs-found.md).

What is left: if every seed and a peer of every site are wiped and cut off together, they take themselves for a new fleet. A file
that is damaged on an intact disk counts as held until somebody reads it.
