# Heirs: telling a restart from a snapshot

**The problem.** [Witnesses](witnesses.md) show every restore but a snapshot of the whole disk. So any restarted disk might be one, and [a bare majority refused](bugs/a-restarted-keeper-made-no-bare-majority.md) after a plain `kill -9`.
To spare small fleets the same after a wipe, the seal [trusted an empty disk too far](bugs/a-stranger-at-a-moved-keepers-address.md).

**Options.** Only the last two were built.

| | Why not |
|---|---|
| The other keepers remember a count | Those that were cut off have the snapshot's own |
| The kernel's boot id and the mount's id | ZFS and file servers roll back under a mount |
| A sum of the witnesses, in memory | A kill in the middle of a write would spoil it |
| A count of writes in memory, and half of the incarnation names the last boot | It changed no message, but a second restart lost the trust |
| The same count, and a pong names the boots | |

**Chosen.** After each sync, and before anybody hears of it, the store raises a count in the data directory and in a tmpfs. A snapshot that has the last count has every write that was confirmed.
A start that finds the two alike is the **heir** of up to 14 boots. It is still a new boot, and votes only after a handover. Only the seal treats it otherwise: it need not be outvoted.

One story is left: the disk runs on another machine, joins a seal there, and comes back as a snapshot from before. That seal had half of the weight without this disk. So an heir is believed alone only among a whole quorum of sound disks, which meets that half, or if no keeper is unheard.

A death between the two counts leaves the disk one ahead, and a snapshot can then take that write away unnoticed. Nobody has heard of it, since a write returns only once memory has counted it.
A boot that reads it has first put its own name into both copies, so from then on that rollback shows.

**What it assumes.** A machine's memory is not rolled back. A running keeper has always assumed that.

**Wrong guesses.** A start at first deleted the counts of all directories that were gone. Two fleets in separate mount namespaces then deleted each other's, so a count must also be ten minutes old.
The count was at first written blindly, which [hid a rollback under a running peer](bugs/a-disk-rolled-back-under-its-peer-had-an-heir.md).
We expected the strict rule for empty disks to break many tests. Of the simulator's 395 it broke two, each with three machines, a blackout and a wipe.
