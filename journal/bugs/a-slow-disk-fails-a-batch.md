# A batch was refused for want of a quorum while the fleet was taking it

Class 4. Fixed.

**Seen.** `a_batch_of_hundreds_is_not_refused_for_want_of_a_quorum` failed once, on a machine whose cores and disk were overloaded by builds. It did not print the refusals, and now does.
Thirty busy loops on its one core did not bring that back. A disk that takes its syncs one after another did: at 10 ms each, over 440 of 800 jobs were refused, with the advice to run `recover`.
That this was also the cause of the one failure is likely, but not shown.

**Cause.** `submit` sends up to 256 files at once, and each gave up after 10 s of its own. Those at the back of the disk's queue wait longer than that, though the fleet acknowledges others all the while.

**Fix.** A client's patience now counts from the last acknowledgement of any of its jobs (`api/client.rs`). That disk takes all 800, in 79 s.

**Test.** `a_batch_waits_for_a_slow_disk_as_long_as_its_jobs_are_being_taken`, in `end_to_end/machine.rs`.
A reviewer tried to make the client wait for ever, with `--patience 4` and three real peers. With two dead, it gave up after 6 s for one file or 30, with or without `--wait`, and after 13 s for 300, which go in two lots.
A file of 20 MiB that fitted no disk failed, and the 30 beside it were taken. That took 82 to 94 s, and 82 s alone before this fix: patience is looked at only between rounds of the peers, and a large file's round is long.

**Cost.** A file that no peer can take now is tried until 10 s after the rest of its batch has been taken. A script that uses the API itself still gets 503, and must repeat the request with its ticket.
