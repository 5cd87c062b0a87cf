# A Python `Study` replaced the user's layer

Class 2. Fixed. Found by the outside test of callers.

**Seen.** `Study("town.stp", folder=".")` put its answer over the roads in `town.json`. A certificate's folder lost files in the same way.

**Cause.** Python wrote with no guard.

**Fix.** It asks the command's guard, before the solve and again as it writes. A file that already has the bytes is left alone.
The outside test of this fix found that a study with no place for seals then refused its own scratch files. It deletes them first.

**Test.** `tests/test_outputs.py`.

**Cost.** Up to two short runs of the program for each file. A fleet's client needs the program to replace a certificate.
