# Counting the copies that are really on disk

## The problem

Six peers in three sites held 400 jobs, 400 MB as stored, behind links of 50 Mbit/s. The sites were replaced in turn, 20 s apart, as the operator's guide allowed.
Before each step `status` said "any 2 more may die at once". After the third, 146 files were on no disk, every peer passed `/readyz`, and nothing was logged.

A handover installs new keepers after 1.5 s, with [marks alone](keepers.md). That keeps the quorum alive, and the margin measured only the quorum. But 15 s of such a link carry 94 MB.

The same gap had a second face. A new keeper cast no vote on a job until it had the file. With one site wiped and another dead 20 s later, 61 of 100 stopped jobs were refused for over 15 s by a peer that held them all.

So one word, "keeper", stood for two things that come at very different times: it can vote, and it holds the bytes. The first must come sooner, and the second must be counted apart.

## Voting without the file

This argument was wrong for anything new, and [polls now count the files](holding-now.md).

A verdict is kilobytes, and a file megabytes. Once two sites have had a job's file **on disk**, a keeper takes the verdict on the sender's word, syncs it, and votes (`Job::was_stored_twice`).
A tree that is shown then adds no risk. It is on the disks of a quorum, and if the file's last copy goes, the job is as lost as if the tree had been withheld.

| What lets a keeper vote without the file | |
|---|---|
| The record's `Upload::Abroad`, which was there already | Wrong. It says that a second site has the file in memory, or soon will. A first acknowledgement could then rest on one disk |
| Only verdicts that two sites have stored beside the file | Safe, and the simulator's check could have stayed as it was. But a running job's tree and bound move on, so it would wait for its file as before |
| A new field in the record | A second write of every record at every peer, and a new format |
| **A flag in memory**, carried by summaries, polls and votes | Chosen. It is set by a poll that succeeds, or when a peer that has stored the job hears that another site has. So it is found again after any restart, while two sites have the file |

The flag is no part of the catalog's digest, so it causes no message of its own. A keeper that is too small for a file still says so in its vote, and two sites must still have that file: no wait would mend its lack.

Two things followed. An ended job's file had been fetched at low priority only while its verdict was awaited, which was enough as long as the verdict came last. And a peer that lacks the file cannot list an answer's edges, so it asks one that has caught up.

## The margin

Every peer already knew whether it held all that its neighbours did, for `/readyz`. It now says so in its pongs and its roster entry, and the margin counts only keepers that are not **behind**. A boot begins as behind.
Counting floors alone, the first idea, would not do: with votes that need no file, a keeper reaches its floors in seconds.

A file that small peers cannot fetch has fewer copies than there are keepers. So the margin is at most the number of peers that could hold the largest file, less one.

## The inventory

A flag cannot say which job is at risk, nor whether *these* machines may go. For that the disks are asked (`answers/stocktaking.rs`).

| Option | |
|---|---|
| Track each neighbour's summaries | A peer sees only its neighbours, and what they said before they were wiped |
| A question between hosts, with lists of ids | 1.6 MB from each peer at 100,000 jobs, and out of the simulator's reach |
| **A canvass with another kind of mark** | Chosen. Disks that are alike answer with one word, and paging, retries and the quorum were there |

A boot takes it that every record has its file until it has checked, and it never checks one that is too large for it. So the first inventory would have counted a restarted small peer as a copy. It now leaves such files out.

Only the gateways count by themselves, for the log and the alerts. `status` and `may-wipe` ask afresh, since a count that is 5 s old is from before the last wipe.

`may-wipe` wants two sites left for each file, and not one. With one, the step itself loses nothing, but the promise to outlive a site would be off until the copy ends.

## Figures

Real peers, two in each of three sites, with 100 jobs of 4 MB. One run each, on a busy machine.

| | Before | After | By |
|---|---|---|---|
| Files lost when each site is wiped as soon as the margin allows | 54 and 58 | 0 | The margin |
| Jobs refused for over 15 s, with one site wiped and another dead | 61 | 0, and none for a second | Votes without the file |

A test of this first expected every running job to be shown with a tree. One that nobody had read was `queued` at a peer without the file, which cannot put the parts' solutions together. That goes back on nothing, and ends when the file comes.

## Left open

- Only a peer that lacks the file [stores the flag](bugs/a-restart-makes-answers-wait-for-files.md). It is still lost if the last site restarts before any other has heard of the job from it.
- A job of which no record is left, but only a floor, could not be forgotten [until 0.7](bugs/a-lost-job-could-not-be-forgotten.md).
- A peer lists a long history at 192 jobs in 2.5 s while their files are on their way. A read of one job does not wait for that, but the list of jobs at that peer does.
