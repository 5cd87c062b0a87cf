# A quarter of real maps on 312 cores

This is the report of one real run, at 3cc959f. It shows where the main job now spends its time.

**The run.** 312 one-thread peers ran on 39 machines in three sites, with 60 ms and 50 Mbit/s between sites. The 20 `country` maps and 20 requests of `cities`, with all the hard ones,
were submitted to one peer with a limit of 170 s. Every answer was verified. About every 10 s a machine lost power with its eight peers, and started again 4 s later: 18 times in all.
The solver was tuned on these files. Round 2 was not run beside it. On 912 peers and a similar quarter it had proved 28 of 40 in 240 s, and accepted the last file after 100 s.

| | Seconds from the submission |
|---|---|
| The last file was accepted | 21.7 |
| 20 were proved | 17.8 |
| 36 were proved, the plain `country` maps among them | 44.4 |
| `aachen-reach200`, at 493,840.88 | 114 |
| `optional-demanding`, at 69,062,276 | 139 |
| `aachen-full`, at 1,431,638.40 | 169 |
| `drops-demanding` | Unproved, with a gap of 0.004% |

The 18 proved `country` maps with known optima have those. The target was all 40 in 90 s, so it is missed by four files.

**What is left is still one machine's work.** Those four all have sites that are leaves of the tree, so [no listing](../full-components.md) helps them, and each is one cut LP on one thread.
Three of them never branched. Near the end the median machine used 19% of its processors. `aachen-full` takes 81 s on two threads of one machine, so the fleet did it no good at all.
The second thread was not the cause. On one, the root is solved in about 60 s, but the exact dual stayed one or two units short of a cutoff of 3.7e14. e54b7fc addresses that.
The fleet can share a root's work as tiles, but the Steiner solver does not yet hand any out. Seeking the LP's cuts is the first candidate, since that is already parted by place among threads.

Busy threads over time and the reads of clients were not recorded in this run.
