# `estimate` advised `--round`, and did not take it

Class 5. Fixed.

**Seen.** A file with too many digits was refused with "`--round auto` would fit", and that flag was then unknown.

**Cause.** The message is the reader's, which `solve` shares.

**Fix.** `estimate` takes the flag, and says when it has rounded.

**Test.** `an_estimate_takes_the_flag_that_its_refusal_names`, end to end.

**Cost.** None.
