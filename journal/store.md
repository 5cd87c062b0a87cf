# The store: one file a key

**The problem.** Every acknowledgement waits for a synced write of a few kilobytes, while the same disk takes
files of tens of megabytes. Disks may come back torn (rule 7), and a peer should then lose as little as it can.
The protocol never needs two keys to change together, and checks every record itself.

**Options.** Our first sketch, before any code, named redb. The other is a file for each key: write a draft, sync it, rename it, sync the
directory. Both were run on one virtual disk, on a heavily loaded machine, in an optimised build with assertions
on. The program is `crates/peer/examples/store_choice.rs` in commit 6e96288.

| | Files | redb 3 |
|---|---|---|
| A 6 KB write alone: median, 90th percentile | 1.0, 4.6 ms | 0.6, 2.2 ms |
| 16 writers at once | 1.9, 4.4 ms | 1.7, 6.2 ms |
| Beside a stream of 20 MB writes | 4.2, 9.2 ms | 55, 91 ms |
| One garbled sector, 100 trials: records lost of 40 | 1 | all 40 in 70 trials |
| One truncated file, 100 trials | 1 | all 40, with a panic, every time |

**Chosen: files.** redb needs one sync where files need two, which wins 0.4 ms on a path that also holds a 60 ms
round trip. But it has one writer at a time, so a vote waits behind a file. And it is built to survive a crash,
not damage to pages that were already synced: one bad sector usually cost the whole store.

**Details that matter.**
- The directory is synced when it is opened. A process may have died between a rename and its sync, and the next
  one would vouch for a record that a power cut could still take away. New parent directories are synced too.
- The fleet that owns a directory is recorded in the *name* of an empty file, which cannot be torn. That id is
  separate from the secret, so that keys can change while disks stay.
- The lock is `flock` on the directory, so there is no stale lock to clear after a crash.

**A bug that the full-disk test found.** With one of two sites' disks full, a tiny job was solved before its
submission timed out. The timeout then answered with the job's status, `awaiting_second_site`, which to the
submitter is an acknowledgement, from one site. A submitter now gets `unavailable`.

## Slow disks

Nine runs of the lab failed while 250 peers shared one disk, and held when they were played again. Nothing was logged as stuck in the worst, `large-turnover` (seed 2139953221), and yet most calls were refused for 90 s.
The lab can now make every sync take half a second, so a write takes one. That gave the same picture on an idle disk, for two reasons.

- **A request was refused after 3 s, and a poll needs about two writes**: the one that a keeper has begun, and its own. Each retry began again with newer news, so none got further.
  A request now waits 2.5 s more if a quorum has answered. A disk that is slower still is soon called stuck.
- **Sixteen threads wrote sixteen records a second.** Four small jobs a second need more, and a wiped peer's identity and the keepers' epochs waited behind its whole refill.
  Jobs now have 64 threads, the latest record goes first, and the peer's own records wait for none.

In `slow-disks`, 238 of 5,424 calls were refused before and the scenario failed. Now 5 of 7,038 are, and it holds. `large-turnover` with such syncs throughout now gets as far as the move of all 54 peers,
which took over its 15 s in two runs of three. In one the handover alone took 13 s, for a reason that is not known. All were on a machine with four times as much work as cores.

**Open: one disk for hundreds of peers.** Two fleets of 108 played `backbone-lost` side by side on one disk, with and without these changes, and both refused most calls for two minutes. Their own syncs seem to have saturated it, since every
peer writes each small job's file and several versions of its record. A peer that is no keeper could wait, and write the record once. That was not built. One such run by itself, beside other heavy work, came back to only 85% (seed 1).

One sync for a whole batch, by `syncfs`, was not tried: it would also wait for every large file on the disk.
