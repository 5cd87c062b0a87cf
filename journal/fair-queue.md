# One fair queue

**The problem.** Jobs that met at a peer waited in four lines for new jobs and one round for each priority. Fresh jobs, the latest job, guests, kept threads and an express worker each mended one scene.
Three bugs of waiting were open, users were not told apart, and memory went in the order of arrival.

**The design** parts the policy from the mechanism. `shares.rs` gives each job one number. `fair_queue.rs` is EEVDF, the scheduler of Linux, and serves threads and memory alike. [The manual](../docs/internals/protocol.md#several-jobs) has the rules.

## Which queue

The simulator's scenes were kept as they were, and each option was held against them on paper. Only the last was built.

| Option | Fails at |
|---|---|
| Weights alone | An easy job behind 40 hard ones gets a 41st. And a stream's backlog of 75 leaves a long job 1%, where the test wants 11% |
| Start-time fair queueing | A stream always has a job that owes nothing, so the virtual clock stands still and the long job starves |
| Self-clocked fair queueing | Forty equal jobs have one tag, and a newcomer waits for all of them |
| Usage that decays, as in old Unix | Every newcomer has none, so a stream takes all. An account for "the newest" mends that, and is a line again |
| **Debts that add up to zero, and the earliest deadline first** | A job that ends in debt leaves it to all. So a stream of short jobs can exceed its user's share, until it has a backlog |

The first build passed 80 of the 87 scenes that were played first. One constant was then changed: with a 16th for all new jobs, a heavy job beside 20 light ones had 75%, and the test wants more.

## Memory

- **One account for both** was the first idea: a job that waits for memory earns thread time. But it then comes in with 30 s to spend, ahead of every easy job. And a gateway holds searches that it never runs, which would never owe anything. So rooms have a queue of their own.
- Then a user with ten jobs and one room would get a tenth of the threads. So the jobs that can run stand in for those of their user that cannot.
- Files and presolves had two sets of rooms, and now have one.
- **Something like a guest had to stay.** With no spare space every easy job closes a search, which costs a rescue. A trial is simpler: each job has one, of a second, so nobody is sent away and welcomed back.

## Slow yields

A presolve ends its step before it yields, which can take seconds. Stopping its threads in place needs a hook in every loop, or a signal that may find one holding a lock. So it still runs on.
The express worker let one file of up to 16 KiB pass. Now a job ignores lingering workers whose files are eight times its own, up to six in all, so a city passes a region as a toy passes a city.

**That starts it at once, but does not prove it at once.** `bands-moderate` takes 0.3 s alone. Sent with five large maps to one real peer of one thread, on a busy machine, it took 3.7, 4.3, 9.3 and 4.5 s before, and 6.7, 1.7, 7.6 and 1.3 s now.
[That was traced later](a-machine-for-each-job.md#a-small-job-among-large-ones).

## Machines of eight cores

- **Threads.** A presolve's pool is built for the whole machine, and only some threads are started (`steiner/src/share/growing.rs`). One that starts later steals from the loop that is under way. Starting all and leaving it to the kernel was not tried, since the LP's threads spin.
- **Machines.** A running presolve moves to an idle machine if it loses at most an eighth of its time, or has at most a quarter of the threads. Two that never make a draft and have half each stay together: four more threads gain too little to repay a fresh start.
- **A wrong guess.** On three machines the quarter below took 48.9 s, with one machine idle for 8 s. Moving jobs there gave 48.0. The cause was that placing stopped at one presolve for each thread, so the first peer kept 24 of the 40.

Simulated, with presolves that scale perfectly, on three seeds. Two of 40 maps take 30 s on a machine of their own, and the rest about 35 s together.

| Machines | 112 | 9 | 3 |
|---|---|---|---|
| Seconds | 30.4 | 32.7 to 33.7 | 43.0 to 43.6 |

Three machines could do it in about 32 s if the long maps were known and went first. A fair queue does not know them.

Real peers showed **no gain** for a batch, in one run each on four busy cores: eleven `country` maps on two peers of two threads took 22.5 s before and 23.2 s now, of which the work alone needs 18. Peers of eight real cores were not timed.
