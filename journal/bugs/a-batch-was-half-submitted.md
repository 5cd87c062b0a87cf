# A batch was half submitted

Class 5. Fixed.

**Seen.** `submit A B --round auto` submitted A, though the fleet refused B for the decimals that it would drop. Found by the outside test of clients.

**Cause.** The command's check lacked the fleet's own.

**Fix.** It calls that too.

**Test.** `test_a_batch_with_a_file_that_no_fleet_takes_submits_nothing` in `tests/test_callers.py`.

**Cost.** None.
