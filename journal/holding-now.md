# What a disk holds now

## The problem

[The first count of copies](copies.md) went by what peers remembered. A vote needed no file once two sites had ever had it, a list took a file in memory for one on disk, and an inventory repeated what the boot had found.
Outside tests of 0.4 lost files by all three ways, and a search by a fourth.

## The rule

A disk holds something if this boot has synced it or read it back, a look has just found it unchanged, and the disk works (`truth/job/holding.rs`).

| How to look | |
|---|---|
| Read everything back | The only way to see silent rot. But gateways take an inventory every 5 s, and a history can take hours to read |
| Compare lengths | Misses a file that was written over |
| **One `stat` for each file: its length, inode and time, against the last look** | Chosen. It only raises a doubt. The read-back that the scrub already had decides, and mends |

A survey goes 1,024 jobs at a time, and each batch takes along the jobs that votes wait for. So a hung disk holds one thread, and a long history holds up no vote.

A copy in doubt is neither there nor gone. If it counted as gone, a fleet of hung disks would advise forgetting every job. So it counts only for the machines that are to be wiped.

## Before a wipe

A wipe cannot be taken back, so there the disks read every byte (`base/read_backs.rs`), once a look has found no other reason to refuse.

| How fresh a read must be | |
|---|---|
| Begun within the request | A long history would never get a yes |
| Ended in the last ten minutes | Misses rot between two steps of an operator, where reading again costs next to nothing |
| **Begun after the question, unless it takes over 10 s** | Chosen. Only a longer one serves later questions |

## Which answers wait for two copies

| Option | |
|---|---|
| All | That is how 61 of 100 stopped jobs were once refused during a refill. A proved answer would need a poll for every read |
| Those that no client has been shown | Needs a second write at a quorum before every showing |
| **Those not known to be acknowledged, and every submission** | Chosen. A poll that nobody waited for acknowledges too, so a submission cannot go by that |

The first try spread that knowledge only for ends. The two tests of reads during a refill then failed, one with a wait of 69 s where 15 s are allowed. The first read of a running job put its better tree into the register, and from then on no poll could end.
Two things mended that. The keepers are told of each acknowledged tree, and note it in their records. And a peer with a better tree first asks who holds the file, and keeps to the old one if that is one site.

The record's flag `settled` carries this, so the format is unchanged. It used to be set for final verdicts only.

## What it costs

- A read that brings a new tree takes one more round trip. [Going by an earlier count](bugs/a-watched-job-became-unreadable.md) failed. While the file is in one site it takes 0.4 s more, and shows the old tree.
- Each tree that is shown, and each end, is written once more at each keeper. No answer waits for that.
- An end, or a tree from presolve, cannot be left out. Such a job is refused until a second site has its file. If none can hold it, that is until a large enough peer joins, or the job is forgotten.
- A stopped job from an earlier release has no flag. Its first poll after the upgrade needs its file in two sites.

## Left open

- A job whose submission got no reply can still be found in the list and read, when its file has since dropped to one site. To the fleet it was acknowledged.
- A handover passes on whatever one keeper lists. By the code, that can list a job whose file only one disk has taken. It has not been seen.
