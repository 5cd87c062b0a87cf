# One user's many requests outgrew the memory, and kept others waiting

Class 4. Fixed.

**Seen.** A job's tree had 250,000 edges. Sixty exports of it at once took a peer of 256M to 1,128 MiB. While sixty reads of its answer were served, another user's submission of three vertices took 8 s.

**Cause.** All users' heavy work waited in one queue, for four threads. An export went through it twice, and held its answer in between. Lists of jobs, and uploads that had arrived and waited to be read, had no bound either.

**Fix.** Each credential has its own queues (`peer/http/queues.rs`), and at most half of the threads. A reply that is made from a job's file weighs what reading that file takes, and a list by its jobs.
A user may have a share of the memory under way, or one reply that is larger. The edges of large answers are listed two shares at a time, for all users together. The turn lasts as long as the work, even if the client hangs up. The same requests now leave that peer at 113 MiB, and the submission takes 0.4 s.

**Test.** `many_exports_at_once_stay_within_the_memory`, in `crates/cli/tests/end_to_end/requests.rs`.

**Cost.** On a small peer, one user's large replies are made one after another.
