# Exit code 0 hid a missing certificate or a failed job

Class 5. Fixed.

**Seen.** `solve --certificate` exited with 0 and left the old proof. `result` gave 0 for a failed job, and `curve` 3. Found by the outside tests of clients and of the operator's tools.

**Cause.** Each command had its own rule for the code.

**Fix.** A missing certificate gives 2, after the answer is printed. `Exit::showing` gives 1 for a failed job, waited for or not, and `curve` does likewise. The tests that allowed 0 without a certificate, in `certificates.rs`, `saves.rs` and `writing.rs`, no longer do.

**Test.** `test_solve_neither_overwrites_its_start_nor_succeeds_without_its_certificate` in `tests/test_callers.py`, and `a_failed_job_gives_exit_code_1_in_result_and_curve` in the end-to-end tests.

**Cost.** None.
