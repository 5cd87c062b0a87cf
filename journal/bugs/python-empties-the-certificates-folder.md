# Python destroyed an earlier certificate before it had a new one

Class 2. Fixed.

**Seen.** `solve(..., certificate=folder)` with a mistyped option, or a fleet out of reach, left the folder with a new instance and no answer or proof.

**Cause.** It deleted the old files first, so that they could not pass for the new job's.

**Fix.** The proof comes under a hidden name, and the three files are replaced together once all are synced. If a proof that is owed cannot be had, an earlier certificate stays (`certificate.py`).

**Test.** `test_a_call_that_fails_leaves_an_earlier_certificate_whole` in `tests/test_python_planning.py`.

**Cost.** The folder gets its instance only at the end. A power cut between the three renames leaves whole files of two jobs, which `check` refuses.
