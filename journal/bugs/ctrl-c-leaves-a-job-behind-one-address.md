# Behind one address, Ctrl-C in Python may leave the job running

Class 5. Fixed. Found by the outside test of clients.

**Seen.** The cancel reached a dead peer, and the job ran on unsaid.

**Cause.** `Fleet.abandon` asked each address once, and hid the failure.

**Fix.** It tries for 3 s, and warns with the job's id if that fails.

**Test.** `test_ctrl_c_in_python_cancels_the_job_though_the_first_try_fails` in `tests/test_one_address.py`.

**Cost.** With no fleet, Ctrl-C takes 3 s longer.
