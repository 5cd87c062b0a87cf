# A job's name broke the plot of variants

Class 5. Fixed.

**Seen.** U+FFFF in a name made the plot invalid XML. Found by the outside test of clients.

**Cause.** Only control characters were left out.

**Fix.** So are U+FFFE and U+FFFF, the only others that XML cannot hold.

**Test.** `test_a_plot_is_xml_whatever_a_job_is_called` in `tests/test_callers.py`.

**Cost.** None.
