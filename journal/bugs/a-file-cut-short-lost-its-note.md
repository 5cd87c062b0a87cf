# A file that was cut short lost its note

Class 1. Fixed.

**Seen.** The outside test of callers cut a file off before its groups. `submit --wait`, `curve`, a variant and a Python `Study` called the rest optimal, with no word of it.

**Cause.** The note was only in a whole answer. A variant was written with an `EOF`.

**Fix.** The note goes into a job's settings, a plan and a variant. Tables and summaries show it, and `curve`, `what-if`, `check`, `compare` and Python warn.

**Cost.** Such a file's job has another id than with 0.6.

**Test.** `tests/test_cut_short.py`.
