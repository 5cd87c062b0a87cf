# An id of 16 digits in a workbook lost its last

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** `1234567890123456`, which a program had written as a number, was `1234567890123460` in the plan.

**Cause.** Every number was rounded to a spreadsheet's 15 digits.

**Fix.** A whole number that a float holds exactly keeps its digits. Beyond 2^53 it is still rounded, since a workbook's numbers are floats.

**Test.** `test_a_long_id_in_a_workbook_keeps_its_digits` in `tests/test_as_typed.py`.

**Cost.** None.
