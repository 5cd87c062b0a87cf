# A curve outran its time limit

Class 5. Fixed.

**Seen.** With its fleet out of reach, `curve --time-limit 4` still waited after 45 s. On one machine, 200 points with a limit of 3 s took 23 s. Found by the outside tests of clients and of limits.

**Cause.** Only the jobs had the limit, and `curve` had no `--patience`. A local round made and read every variant, however late.

**Fix.** It has the flag, and Python passes its fleet's. Past the limit, a wait bears 10 s of silence at most. Past a round's limit, a lane that has had a solve starts no other.

**Test.** `test_a_curve_gives_up_on_a_fleet_that_is_gone` and `test_a_local_curve_starts_no_more_solves_after_its_limit` in `tests/test_callers.py`.

**Cost.** A curve that runs out of time has fewer points.
